# Pinned votes were unused if the returning stake exceeded `f`

**Found by** an independent model tester on real processes. With stakes 1, 1, 1 and 2, the last validator was paused across a cutoff, and a bid accepted 3 s early was late.

**Cause.** The leader completed a [pinned close](../docs/protocol.md#pinned-votes) with at most `f` stake, so that dropping votes could not move the median. The quorum needed more.

**Fix.** Until it has a quorum, the leader adds any later votes that leave the median at the pinned close. It checks the median again after it has dropped votes. The voters' rule is unchanged.

**Test.** `bid-after-quorum-loss-uneven-stakes.toml`.
