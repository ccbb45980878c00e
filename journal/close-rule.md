# One close rule: windows and skips

## Problem

In release 0.4.0, five mechanisms decided which votes make a block.

| Mechanism | Job |
| --- | --- |
| Eligibility | Each vote named its signer's previous close, so that no close was left out |
| Abandoned closes | By unsigned lists, a validator dropped a vote and signed its next one again |
| Confirmed closes | By the same lists, a voter accepted a block whose votes did not show a quorum at one close |
| Late votes | After two misses, a reading completed the quorum of *any* close |
| Pinned votes | Votes from before an outage took the bids of a missed cutoff |

A proposal's acceptance thus depended on what each voter had heard. [Late votes dated blocks 0.9 s early](bug-minority-dates-blocks.md), and a quorum that ran only between closes
[committed after its second pause](bug-repeated-pauses-halt-quorum.md).

## The rule

Each vote states a window, the windows of a block must share an instant, and signed skips from more than `f` stake cover the closes before it. [protocol.md](../docs/protocol.md#windows) has the details.
The proposal and its parent alone decide validity. No vote is withdrawn or signed twice, so validators need not agree on which closes failed.

The starting point was another rule: a quorum of *punctual* votes for one close, with a window in the header that widens while skips continue. It changed in these ways.

| First design | Why not | Evidence |
| --- | --- | --- |
| The window widens with the skipped closes | An outage skips the most closes, so the window is widest when validators resume at different times. One late honest reading and the liars then date a block | The model's `WindowWidensWithSkips` violates accuracy, although each validator misses only once |
| Every vote must be punctual | A liar can sign a punctual time at will, so that protects nothing. It halts a chain whose quorum needs a liar with a false clock, which `suspension.toml` requires to continue | Reasoning |
| Punctuality counts from the close | Accuracy needs only readings that are near *each other*. A quorum that resumes together between two closes has those | `quorum-paused-for-over-a-second.toml` |
| After a timeout, all voters exchange their votes | Every leader failure would send 64 × 63 votes of up to 23 KB during the recovery. Now the leader names the missing votes, and voters check only those | Reasoning. The model shows that they must not just believe the leader, and must relay what they see |
| One range per signer | If different validators miss different closes, a certificate needs a round of echoes first | Reasoning |

**Pinned votes stay.** The bids of `bid-after-quorum-loss.toml` are listed only in votes from before the outage, and its auction closes whatever happens. Removing the pins was not run.
Without eligibility, their exception would let a leader in a timely cluster fill a quorum with votes from after the cutoff, and so omit batches. The pinned close must therefore be skipped itself.

## The model

`dalton-closes/tests/close_model` has three honest validators, a liar that leads, and three closes. At each, a validator is punctual, late or absent. The liar shows each voter its vote, a skip or nothing,
and signs any of 12 timestamps. Production code gives the windows and the validity, so the model was written together with the rule, and first ran after the first simulations.

The search has 1,191,139 states, takes 13 s, and found no violation of these properties:

| Property | Planted defects that violate it |
| --- | --- |
| Block time is after the parent, and within the honest timestamps | A quorum is one short |
| Most honest validators read the block's time, unless one missed repeatedly or the close is pinned | Windows are ignored; they widen with skips |
| In a timely cluster, a block holds only honest votes of the first close | Liars alone skip; the leader is believed; a pinned close needs no skip |
| An honest leader can build a block without the liar | Windows never widen; no inquiry; a shown vote is not relayed |

The model restates when validators skip and relay. It has no timeouts, restarts, batches, uneven stakes, clock errors or second block, and does not run the leader's selection.

## Measurements

All are simulated, with one seed each. Other changes to clocks, clients and timeouts lie between the two builds.

| Scenario | Figure, ms | 0.4.0 | Now |
| --- | --- | --- | --- |
| `quorum-paused-for-over-a-second` | Commit gap | 2,731 | 1,399 |
| `quorum-paused-beyond-silence-timeout` | Commit gap | 1,831 | 949 |
| `quorum-paused-for-silence-timeout` | Commit gap | 1,531 | 1,549 |
| `quorum-paused-at-alternate-closes` | Commit gap | 350 | 497 |
| `late-votes-complete-old-close` | Time error | 940 | 0 |
| `late-votes-miss-median` | Time error | 250 | 100 |
| `liars-withhold-time-votes`, which needs an inquiry | Commit gap | | 1,178 |
| `liars-hide-time-votes-from-leader`, which needs relays | Commit gap | | 881 |

Seeds 5000 to 5399 of `chaos.toml`, of which one guided a fix below:

| Build | `median_accuracy` fails | `recovery` fails | Recovery p50 / p99 / max, ms |
| --- | --- | --- | --- |
| 0.4.0 | 2 | 1 | 468 / 1,563 / 2,902 |
| The first version of the rule | 2 | 0 | 469 / 1,387 / 1,740 |
| With the new view timeouts and client routing, without the rule | 4 | 1 | 460 / 1,513 / 2,238 |
| The same with the rule, and the [narrower check](bug-minority-dates-blocks.md#the-narrower-check) | 1 | 2 | 438 / 1,691 / 2,163 |

So 400 seeds show no difference in the failure rate. The recovery of seed 5030, 2,118 ms, fails only in the last build, and its cause is not traced.

With 50 ms blocks, 25 of 129 fault scenarios missed an expectation on 0.4.0, and 24 of 135 on a nearly final build. About half are bounds that assume 150 ms.
On both, the backlog of `stall-10s`, `no-commits-2min` and `no-commits-1h` is reported as lasting the whole stall. `backlog-after-heavy-loss` and `chaos-seed-170` fail only on the new build.

## What failed on the way

- A validator that failed an inquiry stayed absent until the next commit. On congested links its answer was only late, and an honest leader then skipped a close at which a quorum had voted. A late vote or skip now ends the absence.
- In chaos seed 5151, a restart and a pause widened windows. The leader used them 26 ms before a punctual quorum was complete, and the block was 117 ms from the median. It now waits for resent votes first.
- Reading the code showed that a liar's narrow window could make a pinned selection invalid, which the leader would have kept.
- An independent model tester made a leader panic in 1 of 400 random scenarios. A pinned selection held one vote twice, directly and relayed.
- The simulated attacking leader lost control of its blocks, because relayed votes reached the honest validator inside it. It also filled quorums with later votes, which is now invalid, so it does that only to date a block.
- An archive cannot list the closes without the ledger's cutoffs. It first checked no skips at all, which an existing test caught. It now checks both ends of the skipped period, and not the windows.

Two changes shorten a backlog. A leader fetches later blocks' batches while it waits for a cutoff certificate, which was not measured alone. Validators report an overdue cutoff as soon as they execute the block that creates it,
which alone took the recovery of `chaos-seed-310000533` from 2,003 to 1,660 ms.

## What remains

- `f` liars and one late validator [can skip a close](bug-liars-abandon-close.md), and repeatedly late timers [cost accuracy](bug-late-timers-halt-quorum.md). Both pages prove that.
- Two random schedules that violate `median_accuracy` were suspected to be regressions, but 0.4.0 has both causes. One is a [restart before a pinned block commits](bug-minority-dates-blocks.md#a-restart-between-the-proposal-and-the-commit).
  In the other, the quorum needs a timer that is repeatedly 51 ms late, and the fourth validator resumes before the commit, which makes that reading the median. On 0.4.0, the same block has the same error.
- Skips could thin the [backlog after a disk stall](bug-backlog-after-disk-stall.md) to one close per second, which loses no batch. That is not built: the outage rule `extend` recognizes a backlog by its consecutive blocks.
- The field `previous_close_ms` keeps its name, because it is in the JSON of every block.
