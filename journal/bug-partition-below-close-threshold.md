# One side of a partition accepted a bid that its votes could not count

**Found by** an independent model tester, on processes. Six validators were split in halves across a final cutoff, and one half accepted a bid 1.4 s before it. The close was `missed`, and the bid late.
So it was with 4 of 9, with 2 of 3, and with the first of the stakes 2, 1, 1 and 1.

**Cause.** A group [without a quorum](../docs/cutoffs.md#votes-without-a-quorum) accepts bids with `f + 1` stake, but a close's block needs votes of `S - 2f`. Those are equal only if `S` is `3f + 1`.
The other side listed no bid, so it abstained.

**Fix** (`is_vote_needed_by_absent_stake`). A validator also votes without a bid if the unreachable stake is under `S - 2f`. With `S = 3f + 1` nothing changes.

**Not chosen.** The tester proposed to refuse bids below `S - 2f`. That saves no bid, and loses those that count today because both sides list one and vote.

**Cost.** In such an outage, a final cutoff without bids can get a `partial` or `degraded` close instead of a `missed` one, and the running validators date its block.

**What remains.** In a partition into three or more groups, a group without a bid can miss `S - 2f` stake and abstain. An accepted bid is then still late if the voters hold less than that: `known_issue_a_partition_into_three_groups_makes_an_accepted_bid_late`.
The fix also widens [another bug](bug-uncommitted-auction-not-extended.md).

**Test.** `a_bid_counts_if_a_partition_leaves_its_validators_too_little_stake_for_a_block`. Seeds 2 and 4 have a late bid without the fix.
