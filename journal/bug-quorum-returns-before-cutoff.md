# A bid accepted 3 s early was late if the quorum returned just before the cutoff

**Found by** an independent model tester on real processes. One of four validators was down, and another paused until 150 ms before the cutoff, with one-way delays of 60 ms.

**Cause.** The closes whose votes listed the bid were [abandoned](bug-abandoned-closes-drop-bid.md), and its batch had expired by the cutoff. An owner repeats its uncommitted bids
in the cutoff's bid slots, but it flushed nothing without a quorum. When that returned, the repetition could reach no second voter by the close.

**Fix.** An owner reserves and uses bid slots without a quorum. The cutoff's own block then takes the bid, with a current time.
Pinning the votes before a future cutoff was not built, because it would put old blocks before a cutoff's block.

**Cost.** An owner without a quorum sends its uncommitted bids once more, and syncs its log for that.

**Test.** `bid-after-quorum-returns-before-cutoff.toml`.
