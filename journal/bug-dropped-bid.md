# A block dropped an accepted bid, and the close was complete

- **Found by** an independent model tester, with 16 bids that shared a block with their bidders' freezes.
- **Showed as** 6 bids without a position, a `complete` close and no unconfirmed validator.
- **Cause.** A transaction without authority gets no position. Its batch had committed, so its owner's cutoff vote claimed nothing more.
- **Fix.** From rules version 5, the ledger lists the batch's owner as unconfirmed in the open auction, unless a copy of the bid has a position. That covers every loss of authority. A check at the owner would not do, because the cutoff's own block follows its vote.
- **Test.** `a_bid_that_is_dropped_for_its_authority_makes_its_owners_unconfirmed`, which also shows the old result under version 4. The tester's case now ends `partial`.
- **Cost.** The bid still does not count. A drop also makes the close `partial` if the same change would have revoked the bid.

**The promise check** lacked this rule, and failed `auction_lifecycle` and `signed_state` in a run with dropped bids. No client sees a dropped bid, so the model cannot predict its owner.
It now accepts a further unconfirmed validator only if an account whose keys change at random sent that validator a bid for that auction. That is less strict than before for those validators, and as strict for all others.
