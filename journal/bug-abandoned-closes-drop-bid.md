# A bid accepted 5 s before the cutoff was late after an outage

**Found by** an independent model tester on real processes. One of four validators was down, and another paused until after the cutoff. A third accepted a bid 50 ms into the pause.

**Cause.** The two running validators voted for the bid until they noticed the outage. Since [the fix of block times](bug-late-readings-date-blocks.md), they then abandoned
those closes, and the next block was after the cutoff. The result said `missed`, but the bid used to count.

**Fix.** Validators [pin](../docs/protocol.md#pinned-votes) their votes before a cutoff for which they hold a bid. If that close is missed, the leader builds their blocks first.

**Failed attempts.**

- Pinned closes were first confirmed by the validators' lists, and abandoned only after a timeout. Liars claimed them and signed false times. The recovery in
  `chaos-seed-9401520.toml` went from 1.1 to 2.4 s. Now the proposal alone decides, and nobody waits.
- The leader then built such blocks before every cutoff with bids. Other seeds of `chaos-successive-fetch-timeouts.toml` got ordinary blocks up to 450 ms before the
  median reading, one of them directly before a cutoff block that takes the bids anyway. Judging that by the time votes overlooked
  a voter that had restarted, in chaos seed 126. The cutoff certificate now decides.

**Cost.** If liars are among its voters, or lead, such a block can be older than the median honest reading, like a cutoff's block. Its time is still an honest reading, before which an
honest validator held each of its batches. Voters check neither the pin nor the missed cutoff, so after an outage `f` liars and one honest vote can build or skip such a block.
Release 0.3.0 accepted every such quorum too, and one honest vote could not force its close there either.

**What remains.** If half of the running stake or more was paused, the bid is still late and the close `missed`. The bid could count only in a block before the cutoff,
and the median honest reading is then after it. The first attempt counted it on real processes, with such a block. `bid-after-majority-pause.toml` is expected to fail.

The bid is also late if the leader was partitioned off with a minority. It takes the first quorum that arrives, in which at most `f` stake lists the bid.
In ten simulated seeds of `bid-after-leader-partition.toml`, which is expected to fail, the seven with such a leader failed. The tester saw it in release 0.3.0 too.
A wait for the other votes, which would lengthen recoveries by up to two round trips, was not tried.

**Tests.** `bid-after-quorum-loss.toml`, and unit tests in `time_voter.rs` and `collector/tests.rs`.

A later tester showed the same late bid when exactly half of the stake crashes, because restarted validators count as reachable. `bid-after-half-crashes.toml` is expected to fail.

**Another failed attempt.** The leader built a pinned close's block without requiring most of the reachable stake:

| Scenario | Late bids | Blocks that violate `median_accuracy` |
| --- | --- | --- |
| `bid-after-majority-pause.toml` | 0 | 4, by 5.0 to 5.4 s |
| `bid-after-half-crashes.toml`, eight seeds | 1 each, as before | 0 |

It was undone. Only the minority's readings are between the bid and the cutoff, so every block that counts the bid is before the median honest reading. The late bid
breaks no guarantee, because the close is `missed` and the auction's outage rule applies.

The second scenario has another cause than the tester's case. Its survivors learn of the crash from ICMP errors and stop voting before the next close, so no vote lists the bid.
[Voting on without a quorum](bug-abstention-after-crash.md) has failed too.

## Votes at a final cutoff

That attempt failed because a close that is not `missed` extends no auction. It cannot fail that way where no auction with that cutoff would be extended or voided. There, a validator without a quorum now casts a cutoff vote
if it lists a bid (`dalton-consensus/src/replica/outage_votes.rs`). The owners already repeat their bids in the bid slots during an outage.

It casts no time vote, because each would count as a missed close and widen its windows. It names no slot, or a partition in which everyone refused bids could end `complete`.

The first version called a cutoff final once its auction had no extension left. A miss within 576 blocks of the last one can still extend it, so that now counts as open: `cutoff_is_final_only_if_a_miss_would_close_its_auction`.

| Scenario | Before | After |
| --- | --- | --- |
| `bid-after-half-crashes.toml`, eight seeds | `missed`, one accepted bid late | `degraded`, none late |
| `bid-after-quorum-loss.toml` and two like it | `missed`, with the bids in a pinned close | `partial` or `degraded`, with the bids in the cutoff's block |

The last three expected a `missed` close, and now expect that every validator is unconfirmed. `bid-after-quorum-loss-shared-cutoff.toml` keeps the pinned close and the old bounds.

**Two regressions,** which an independent model tester found on processes with two cutoffs in one outage. The first cutoff's block passed the pinned closes with a bid for the second.
And a final cutoff's block started the extension of an earlier auction during the outage, which left its bidders 1.5 of 30 s. Validators now abstain in both cases, as they did before:
`bid-after-quorum-loss-later-cutoff.toml` and `bid-after-quorum-loss-earlier-extension.toml`. The first abstention made other bids late, and [has since been removed](bug-votes-without-quorum-leave-gaps.md).

**Cost.** The running validators date the cutoff's block, so it is [before the median reading](bug-minority-dates-blocks.md) if the others are a majority: by 325 ms in the first scenario. An accepted bid matters more.

**What remains.** The bid is still late if an auction that can be extended shares the cutoff, or under the rule `void`, which asks for that. `bid-after-half-crashes-shared-cutoff.toml` is expected to fail.
