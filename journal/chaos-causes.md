# Why 20 of 1,000 chaos seeds failed

Seeds 770000 to 770999 of `chaos.toml` were traced on 59220605, except 770861, which is counted by its message. All figures are simulated.

| Cause | Seeds | Outcome | Test |
| --- | --- | --- | --- |
| Votes of more than `f` and under `S - 2f` stake date a cutoff's block | 8 | Fixed | `minority-votes-at-cutoff.toml` |
| Liars are among the voters of a pinned close | 4 | Fixed for auctions that extend | `sealed-liars-vote-before-outage.toml` |
| One Byzantine leader proposes nothing after an outage | 770184, 770786 | Mostly fixed | `silent-leader-after-outage.toml` |
| Two Byzantine leaders in a row | 770240, 770869 | Counted separately | `successive-byzantine-leaders.toml` |
| An honest leader fetches hidden batches | 770171, 770427 | Open | `hidden-batches-in-backlog.toml` |
| The successor of a leader with a stalled disk has one too | 770538 | Such a successor is avoided | A unit test |
| The checker counts an outage as time for key generation | 770492 | The checker counts connected time | |

## A cutoff's block needs `S - 2f` stake

`timely_inclusion` assumes at most `f` Byzantine and `f` late stake, so `S - 2f` honest stake votes, and every quorum of reports cites all of it. A block from fewer votes served no guarantee,
and was up to 5.1 s from the median reading. That close is now `missed`. The two thresholds are equal if `S = 3f + 1`, and otherwise differ by one or two units of stake.

The cost: an auction that cannot extend now loses bids that such a `degraded` block counted. The cutoff model also runs with the stakes 4, 3, 3 and 2, where the old threshold is a planted defect.

The first version kept the votes in the missed certificate. The checker then took them for readings of the next block, so an honest leader now omits them.

## Pinned votes

Let `V` be the stake that voted at a pinned close, and `R` all stake that reads its clock before the commit. With `f` liars among the voters, the block is accurate only if `V - f > R - V`.
With `R = S` that is about a quorum, which needs no pin. So no rule builds these blocks and meets `median_accuracy`.

| Option | Why not |
| --- | --- |
| Delete the pins | `bid-after-quorum-loss.toml` would lose its bids, because an announced auction has no outage rule. By reasoning |
| Extend announced auctions too | Their auctioneers sign one cutoff and have no terms with which to decline. That test also requires a `missed` result |
| **Pin only if the auction cannot extend** | Chosen. `chaos.toml` mostly announces its auctions, so its rate stays at about 2 in 1,000 |

## A deadline for each proposal after an outage

A leader that had proposed before the outage had the whole commit timeout and the cutoff's extension, 1.2 to 1.8 s in the traced seeds. Reconnecting takes about 0.4 s, and the next leader 0.6 s.
Each proposal now has [its own deadline](../docs/recovery.md#the-commit-timeout) until a new block commits on time. The directed scenario went from 2,582 to 1,557 ms.

A harder variant of the chaos had 4 to 8 validators, always six regions and the most liars, and only attacks on leaders, votes and cutoffs:

| Seeds | Recoveries over the limit with at most one Byzantine leader in a row | With more | p50 / p99, ms |
| --- | --- | --- | --- |
| 1,200, without the deadline | 13 | 2 | 438 / 2,148 |
| The same, with it | 1 | 1 | 439 / 1,749 |
| 3,000 others, with it | 10 | 7 | 452 / 1,731 |

Six of those ten were traced. They had a clock step during the recovery, an equivocating leader,
a successor that had to fetch, or an honest leader that missed the deadline.

That last case is the cost. In 40 seeds of `chaos-successive-fetch-timeouts.toml`, p90 rose from 1,603 to 1,857 ms, and 6 failed instead of 4.
A liar that sends proposals which cannot commit still has the whole commit timeout.

## Wide windows

About 1 seed in 1,000 of two smaller variants has a block 50 to 85 ms from the median, with a vote after a second missed close. One in the scenario above had 183 ms. [No rule avoids that](bug-late-timers-halt-quorum.md) and commits.
A leader could wait for the next close first, but `quorum-paused-for-over-a-second.toml` would then wait for a second pause. That was not built.

## Hidden batches at a cutoff

Three replayed scenarios pass with their own seed and fail with some others. Failures among seeds 1 to 40:

| Scenario | 59220605 | With the deadline and one fetcher | Also with a timeout for the farthest holder |
| --- | --- | --- | --- |
| `single-holder-distant-cutoff` | 7 | 3 | 2 |
| `chaos-seed-9200231` | 11 | 12 | 12 |
| `chaos-successive-fetch-timeouts` | Not run | 3 | 3 |

In the first and the last, the ids and then the batches come from one holder over lossy links, in about 1 s each. Honest leaders lost their view just as they proposed, but more time
hardly helped and lengthens a liar's view. That is the reverted commit "Let a cutoff's timeout allow for a fetch from the farthest validator".

The second adds up a restart (0.65 s), a mute leader (0.9 s), a view change, the successor's fetch (0.7 s) and the votes. Only a recovery leader removes enough of that.
With three honest ones it still failed 10 of 80 seeds: a returning voter completed the quorum for a view that the others had requested earlier, whose leader was Byzantine.
Validators now leave such a view at once, and 2 of 80 fail. In the traced one, a liar leads the first view of a new epoch.

## A leader that hides its restart

A restarted leader proposes nothing more in its view, and an honest one requests the next. In `chaos-seed-9200231`, a liar omitted that request and kept its view until the timeout.
Peers now request the next view if the leader's new process reports the same view as its previous one. That seed had taken 2,405 ms, and now passes.

Of seeds 1 to 40, 10 fail instead of 12. A peer that has restarted too cannot detect the restart. In at least six of the ten, a liar leads a view that starts during the recovery.

## Seeds that guided no fix

Seeds 900000 to 900399 ran after all of these changes. Three fail in `chaos.toml`, and only the first in `chaos-recovery-leaders.toml`. None is traced.

| Seed | Violation | Release 0.4.0 |
| --- | --- | --- |
| 900013 | A block is 3.0 s before the median honest reading | The same |
| 900016 | A recovery of 9.4 s through six views, and then late timely bids at a `missed` close. It took 7.0 s before these changes | Passes |
| 900380 | A recovery of 2.3 s | Not run |
