# A minority of the honest stake dates blocks around an outage (open)

**Found by** `median_accuracy` in [new chaos seeds](fresh-chaos-seeds.md). The first 1,000 were run again on 23f15f6, and all votes of each failing block were traced. 31 seeds fail that check.

| Cause | Seeds | Worst | Worst seed | Scenario |
| --- | --- | --- | --- | --- |
| At most half of the honest stake voted at a cutoff's close | 25 | 1.9 s | 730000965 | `majority-paused-at-cutoff.toml` |
| Late votes complete an earlier close | 2 | 0.9 s | 730000060 | `late-votes-complete-old-close.toml` |
| Late votes hold the median | 2 | 0.2 s | 730000733 | `late-votes-miss-median.toml` |
| The checker used the wrong readings (fixed) | 2 | 6.1 s | 730000591 | `restart-after-cutoff-vote.toml` |
| Liars vote at a pinned close | 0 | | | `liars-complete-pinned-close.toml` |

The two worst of all 10,000 seeds were traced too. 730002849 has the first cause, and 730001949 the last.

Every traced block is *earlier* than the median, and an honest validator read its clock within 25 ms of the block's time. The error measures how much later the others read theirs,
and not a wrong clock. None of these seeds fails `honest_time_range`, `time_accuracy` or `no_backdating`, so no late bid counted.

## A cutoff's block

**No rule meets both `median_accuracy` and the `timely_inclusion` check.** Take equal stakes. Let `V` validators vote at the close, with `S - 2f <= V < S / 2`, and let the others be silent for 1 s.

1. All are honest, and the others are paused. The median reading is 1 s later, so `median_accuracy` forbids a block before the cutoff.
2. `f` of the others are Byzantine, and imitate that pause. At most `f` are late, so `timely_inclusion` requires the block.

The messages are the same. So the block is built, as [decided earlier](bug-late-readings-date-blocks.md).
This proves that two checks conflict, not two promises: the guarantee, unlike its check, permits a late bid if the close is `missed`. Counting the bids is a choice.

In 9 of the 25 seeds, the voters' stake exceeds `f` but is under `S - 2f`, so this proof does not apply. Such a close [is now `missed`](chaos-causes.md). That changes the derivation,
makes bids late that counted, and has no effect if `S = 3f + 1`, as with 64 equal stakes.

## The narrower check

Counting the bids is right, so `median_accuracy` now treats the blocks of that proof differently: a cutoff's block with votes from at least `S - 2f` stake, at whose close at most half of the honest stake voted.
It compares such a block with the median of the honest cutoff votes, by the same limit, and fails if the close is `complete`. A block with fewer votes still fails, like that of chaos seed 5051.
`majority-paused-at-cutoff.toml` now passes, and `cutoff_block_with_s_minus_2f_votes_is_judged_by_their_median_and_must_not_be_complete` shows each way in which the check can fail.

The guarantee has since regained its original statement. `minority_time_error_max_ms` reports the whole error of those blocks, and is expected to fail in
`majority-paused-at-cutoff.toml` (555 ms) and `liars-complete-pinned-close.toml` (2,150 ms).

## Calling the close missed, built and not kept

An auction that can be extended loses no bid at a `missed` close. So I raised the stake that a cutoff's block and a pinned close need, in the simulator:

| Stake | `majority-paused-at-cutoff` | `liars-complete-pinned-close` | `cutoff-attack-paused` |
| --- | --- | --- | --- |
| `S - 2f`, as shipped | Error 555 ms | Error 2,150 ms | No extension |
| A majority | No error | Error 2,000 ms | **All 14 cutoffs are extended** |
| A quorum | No error | No error, but **2 accepted bids are late** | **All 14 cutoffs are extended** |

Only a quorum ensures that most of the honest stake has voted. Liars that withhold their votes then need one late validator to move a cutoff, and to admit bids after the announced one.
That is worse than a block whose time a minority has read correctly. After the last extension the error or the loss would return.

## A pinned close

No promise requires these blocks, because the cutoff's close is `missed`. They exist so that [accepted bids count](bug-abandoned-closes-drop-bid.md). The leader cannot avoid only the failing ones:
with the two liars among the paused validators instead, the scenario counts the same bids and passes.

### A restart between the proposal and the commit

An independent model tester's random schedule, now `restart-before-pinned-block-commits.toml`, fails with the [window rule](close-rule.md) and meets `median_accuracy` on 0.4.0. It looked like a regression, but the cause is older.
All seven validators are honest. The error was 5.4 s on the tester's build, and 4.7 s on the traced one:

| Time, s | Event |
| --- | --- |
| 5.9 | Validators 0 and 6 crash. By 6.8 s, validators 1 and 2 have stopped voting |
| 7.15 to 7.25 | Validators 3, 4 and 5 vote at three closes. The cutoff close at 8.455 s is then missed, and those votes are pinned |
| 12.3 | The leader proposes the three blocks, because their voters are three of the five reachable validators |
| 12.5 | A partition ends the quorum before they commit |
| 37.9 | Validator 0 has restarted and reads its clock |
| 38.3 | The blocks commit. Only three of six honest readings are at their times, so the median is the one at 11.8 s |

With the partition 2 s later, the error is under 1 ms. Seeds 1 to 6 stay under 17 ms.

Release 0.4.0 has the same fault. In `bid-after-quorum-loss.toml`, restart validator 3 at 9 s, and kill the leader, validator 2, about 1 ms after its first pinned proposal.
The error is 5.4 s on 0.4.0, with the kill at 8.401 s, and 5.3 s now, with the kill at 8.303 s.

The leader cannot know who restarts before the commit. Requiring over half of the *total* stake would prevent this, but only two of four validators vote for the bids of `bid-after-quorum-loss.toml`, which would be late. That was not run.

### A pinned voter that has crashed (fixed)

In `repeated-outages-across-cutoffs.toml`, validators 0 and 2 of four pinned their votes, and 2 then crashed. The leader compared those two voters with the three reachable validators, as 0.4.0 does, and found a majority.
But all four had readings, so three blocks were 4.5 s before the median. The leader now compares the voters with the union of the voters and the reachable validators.
The scenario's error fell from 4,573 ms to 0.4 ms, and it misses 25 accepted bids with either rule. In another schedule, a bid that only such a block would take is now late.

### A one-way partition (open)

An independent model tester found on processes that no validator has to be paused. Two of four hear nothing across several final cutoffs, and the others date a pinned block 3.1 to 3.3 s before the median reading.
Most honest stake votes at the next cutoff, so no exemption of the checker applies. Release 0.5.0 does the same. It is the same trade as above: without that block its bids would be late. No fix was attempted.
`known_issue_a_one_way_partition_dates_a_pinned_block_early_in_some_seeds` shows it, in 4 of 12 seeds.

## Late votes

An honest leader takes the earliest close at which [late votes](bug-late-timers-halt-quorum.md) complete a quorum, however much later they are. Two changes of that selection were built and not kept.

| Case | As shipped | A late vote counts only from its own close on | The same, unless no close then has a quorum |
| --- | --- | --- | --- |
| Failing seeds, of the 4 with late votes | 4 | 1 | 3 |
| Error in `late-votes-complete-old-close.toml` | 940 ms | Under 1 ms | 940 ms |
| Error in `late-votes-miss-median.toml` | 250 ms | 100 ms | 100 ms |
| Commit gap in `quorum-paused-for-silence-timeout.toml` | 1.5 s | **2.3 s** | 1.5 s |
| Accepted bids that are late, if the first scenario pauses four validators across a cutoff | 1 | **32** | 1 |

The blocks that the first change removes are those that take the bids. The second ends neither cause. By the code it also skips those blocks when the later votes arrive in time, so it risks late bids for little gain.

## The checker

For a validator with several eligible votes, the checker took one that the block uses, or else the newest. After a restart or an abandoned close, that can replace a vote for the block's own close.
In 730000220, all honest stake had read its clock at the block's time, and in 730000591 three quarters of it.

`median_accuracy` now counts a validator's punctual vote for the block's own close instead of a later one. It never replaces an earlier vote, and the limit and the judged blocks are the same.
A block that half of the honest stake or less dates still fails, as do the other 29 seeds.
The scenario and `block_for_an_abandoned_close_meets_median_accuracy_only_if_most_honest_stake_voted_at_it` were seen to fail before.

**Review.** An independent model reviewer accepted this change. The old check was wrong: it failed a block whose time most honest stake had read and signed for that block,
because those validators read their clocks again before it committed. The promise says nothing of that second reading.
A substituted vote is within 25 ms of the block's time and counts at the reference time of its reading, so a wrong clock still fails.
The other checks of block time, and `no_backdating`, use the same votes as before. The scenarios that expect `median_accuracy` to fail still do, as do 5 of the first 150 chaos seeds.

**Expected to fail:** `late-votes-miss-median.toml`, `liars-complete-pinned-close.toml` and `restart-before-pinned-block-commits.toml`. [Windows](close-rule.md) have since replaced late votes.
