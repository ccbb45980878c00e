# A pinned close was built for a late bid

**Found by** the [simulated load of every operation](bug-simulator-lacks-operations.md), as a `median_accuracy` violation. A block was dated 1.7 s before the median honest reading, and its only bid was `bid_late`.

**Cause.** A leader builds a [pinned close](../docs/protocol.md#pinned-votes) only if that adds a bid whose cutoff has not passed. It took a cutoff equal to the block's time for such a one.
That needs a cutoff on a regular close, a bid in its last 25 ms, and an outage from then until after a later cutoff. The cutoffs of the other chaos scenarios are almost never on a regular close.

**Fix.** The cutoff must be after the block's time. The other callers of `list_unextendable_bids` decide whether to vote or pin, and date no block.

**Test.** `late-bid-at-pinned-close.toml` had a block 2.2 s off in each of three seeds, and now has none but the one that counts a bid.

**Still open.** The leader does not execute the bids, so one that fails for another reason, such as a stale version, still gets its block.
`failing-bid-at-pinned-close.toml` shows that with an expired bid, and is expected to fail. A filter for expiry would close only that case. The others need an execution of each candidate block before its proposal,
which the proposer cannot request, and which was not tried. The block's time is wrong, by 3.2 s in that scenario, but no bid is lost or wrongly counted.

**Cost.** None.
