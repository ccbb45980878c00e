# Streaming batches

## Problem

An owner in 0.2.0 sent a block's worth of data to 63 peers at one instant, over ordered streams. On machines with
1,500-byte packets, 1% loss gave a p99 of 923 ms to 39.6 s, and load at six validators 2.1 s or more.

## Design

A batch leaves in chunks of one packet while it fills. The stored batch and its id are unchanged, so the block rule, the cutoff round and
storage did not change. The batch's end is the last chunk of the same sequence, so one gap detector finds lost data and lost ends.
The open batch counts as unflushed in the builder, and is charged to the bucket when it ends, as before.

The adaptive second batch of [batch-sealing.md](batch-sealing.md) gave way to four fixed ends. Streaming over the TCP mesh was
simulated once, without loss or bandwidth limits (403 / 538 ms), and never run on machines: QUIC was ready first.

## What each part gains

Simulator with the real transport, 64 validators, 40,000 tx/s, 1,500-byte packets, p50 / p99 in ms. Each is one run with 1.5 to 2 s measured,
from before the bursts and the repair budget. The simulator has no CPU cost.

| 1% loss, even load | Latency |
| --- | --- |
| Whole batches on a reliable stream | 726 / 886 |
| Chunks, repaired by their owner | 613 / 760 |
| Chunks, [repaired by near peers](chunk-repair.md) | 424 / 547 |
| The same, always through [relays](chunk-relays.md) | 432 / 550 |

On 64 four-core machines with 1% loss, whole batches gave 715 / 941 and the defaults 507 / 641. A probe with only the message pattern gave 438 / 570.

Simulated without loss, 50 ms blocks with one end per close gave 359 / 462. With 13 validators whose uplinks are 86% used, p99 was 578 ms
with chunks and 5,625 ms with whole batches.

## Bursts

The first version sent each chunk as soon as it was full. On 64 four-core virtual machines without loss, that was *slower* than whole
batches. The packet count was the same, but a host pays for each send call. These are single runs on successive builds with different
leaders, and the last two had real-time thread priorities, so only the CPU column is a clear comparison.

| Even load, no loss | Latency | Cores per host |
| --- | --- | --- |
| Whole batches | 484 / 615 | 1.52 |
| Each chunk at once (the second run under a profiler) | 499 / 628 and 516 / 645 | 1.93 |
| Bursts of 8, four ends | 475 / 612 | 1.60 |
| Bursts of 32, two ends | 480 / 607 | 1.40 |

So on a clean network with even load, streaming gains nothing that these runs can show. Its gain is under loss and on full links.

Fixed bursts of 8 then broke the 86% case above, because their queue started the pacing described below.

| Bursts | p99 at 86% use, ms |
| --- | --- |
| 1 | 568 to 579 (8 seeds) |
| 4 | 626 and 631 |
| 8 | 1,968 and 5,581 |
| 8, and 3 once the links have a queue | 615 to 620, but 4,078 on one seed of four |
| 8, and 2 once the links have a queue | 588 to 597, but 808 and 1,113 on two seeds of eight, which failed before the first signal |
| From 1, growing to 8 while the links have no queue (chosen) | 585 to 601 (12 seeds) |

## Datagrams need backpressure

A reliable stream delivers an overload late but in order. Datagrams lose a part of every batch, so none completes, and each is sent again
when it expires. With 13 validators offered twice what their uplinks carry, 630 of a possible 4,800 tx/s committed.

| Change | Committed tx/s |
| --- | --- |
| A send window that starts when the links hold unsent data | 630 |
| It also starts on path delay with loss, grows slowly, and repairs are not repeated | 1,700 |
| The same, serving no repairs on a backlogged link | 610 |
| It starts on path delay alone | 3,840 |
| The same, only after two samples, and with no more than 500 ms of trust in the delay alone | 2,540 to 2,610 (3 seeds) |
| 750 ms, one end per close, and faster retries (chosen) | 3,550 to 3,930 (3 seeds) |

Two samples and the time limit cost goodput here. They stay because a paused process or a longer route would otherwise throttle a
healthy validator. Sending repairs on the reliable bulk stream gained nothing (3,840 against 3,850): they could not be
cancelled, and delayed the fetches that commits needed. Allowing only two answers per chunk was worse than any number with a
minimum interval, since at 30% loss it leaves a gap in nearly every batch.

The link status first showed a full path queue after 0.9 s, because it used the minimum of the last completed round. It now uses the
latest round trip. On links of 1 Mbit/s all this was not enough.

## Links of 1 Mbit/s

These attempts preceded [the fix](bug-bids-on-saturated-links.md).

`saturated-links.toml` offers seven validators twice what such links carry for 3 s before a cutoff. The owners pause after 0.4 s, but repairing
that excess takes over 1.5 s, and commits lag by about 2 s. The uncommitted bids are then sent again in the bid slots, and fill the links once more.
An earlier variant with 10 Mbit/s and transfers of 1,000 bytes lost no accepted bid on three seeds. None of these changes to the transport made the test pass, so none was kept.

| Totals of 12 seeds | Mean tx/s | Accepted bids that were late | Commit gaps over 2 s |
| --- | --- | --- | --- |
| No change | 568 | 39 | 8 |
| No second copy of control data on a link with a queue | 604 | 39 | 8 |
| On loss with a queue, cap the window at once by the delivered rate | 491 | 51 | 5 |
| Both, and never shrink below the delivered rate | 667 | 27 | 3 |
| Also keep unsent datagrams for 1.5 s | 685 | 45 | 4 |
| Also cap on a queue without loss | 767 | 282 | 0 |

Pacing after one sample or at 25 ms, and a longer wait before requesting full batch ids, did not make it pass either.
