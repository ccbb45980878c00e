# An auction whose creation is in flight at a partition is not extended

**Found by** an independent model tester of [the votes of a partition's larger side](bug-partition-below-close-threshold.md), on processes. It breaks promise L9, and is open.

A partition begins while the creation of an auction with the default outage rule is in flight. An auction with the rule `close` has the same cutoff. One side votes at that cutoff without a quorum.
After the partition, the creation commits in a block that is dated before the cutoff. The close has votes, so the auction settles without bids instead of being extended. No client could have seen it open.

| Case | 0.5.0 | Before that fix | With it |
| --- | --- | --- | --- |
| Five validators, no bid | Not run | Extended in 6 of 6 runs | Settled in 6 of 6 |
| Four validators, a bid in the other auction | Extended in 2 of 2 | Settled in 3 of 3 | Settled in 2 of 2 |

So it is a regression of the votes without a quorum. Where the total stake is not `3f + 1`, that fix has removed the need for a bid.

**Cause.** For a committed cutoff, `find_outage_close` and `preserves_outage_rules` read only the committed state, and ignore executed and pooled creations.

**Why the votes stay.** Without them, a timely and accepted bid is late in every such partition. This bug also needs a shared cutoff and a creation in flight, and loses no bid: the auctioneer can create the auction again.

**Not built.** A validator without a listed bid could abstain if it holds a creation with that cutoff that is not final. That would not help if only the other side holds the creation.
With a bid, the two auctions need opposite closes, as in [a shared cutoff](bug-void-auction-makes-later-bids-late.md#what-is-open).

**Test.** `known_issue_an_auction_whose_creation_is_in_flight_at_a_shared_cutoff_is_not_extended`. Its scenario extends the auction on the build before the fix.
