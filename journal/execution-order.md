# Executing before the prepare vote or before the commit vote

## Problem

A validator verifies, executes and syncs a block before it prepares it. On 64 four-core machines at 40,000 tx/s, those stages took 0.6 and 8.5 ms.

## Options

| Option | Outcome |
| --- | --- |
| Prepare on the proposal alone | Rejected by reasoning. Batches are not synced before they are listed, so a crash could leave a prepared block that nobody can execute. |
| Prepare once the batches are held and synced, and sign the header in the commit vote | Built in "Prepare on the proposal, and execute before the commit vote", and removed in "Execute before the prepare vote again" |
| Execute first | Kept |

The second hides verification and execution, but not the sync, so it can gain only part of those 9 ms. The simulator, which charges nothing for computation, shows that it
costs nothing: p50 / p99 was 405 / 538 ms both ways with 22 validators, and 407 / 542 against 408 / 542 with 1% loss.

On the machines, p50 / p99 in ms, one run each:

| Load | Execute first | Prepare first |
| --- | --- | --- |
| 40,000 tx/s | 472 / 598, leader in us-east | 465 / 588, leader in us-west |
| 120,000 tx/s | 536 / 668 | 528 / 671 |

So it may gain about 10 ms, or more given its worse leader, which is above my estimate. Single runs vary by as much, and the tail did not gain at the higher load.

Execution runs on the thread that sends the vote. So the prototype must also postpone it until the log sync returns, or it gains only the shorter of the two.

## What it costs

Every block gets two hashes, and each place that compares one must choose. That produced three defects in 100 lines:

- A Byzantine leader named a parent by its proposal hash, and validators aborted (1 of 24 chaos seeds). Fixed.
- A review found that a prepare certificate no longer authenticates a fetched header, so one forged header halts a validator. Not fixed.
- The check for a rolled-back disk and the history checker both ordered votes by hash. Fixed.

The voting model was not extended to it, and the cutoff attacker does not work against it.
