# A block dropped an accepted bid, and the close was complete

- **Found by** an independent model tester, with 16 bids that shared a block with their bidders' freezes.
- **Showed as** 6 bids without a position, a `complete` close and no unconfirmed validator.
- **Cause.** A transaction without authority gets no position. Its batch had committed, so its owner's cutoff vote claimed nothing more.
- **Fix.** From rules version 5, the ledger lists the batch's owner as unconfirmed in the open auction, unless a copy of the bid has a position. That covers every loss of authority. A check at the owner would not do, because the cutoff's own block follows its vote.
- **Test.** `a_bid_that_is_dropped_for_its_authority_makes_its_owners_unconfirmed`, which also shows the old result under version 4. The tester's case now ends `partial`.
- **Cost.** The bid still does not count. A drop also makes the close `partial` if the same change would have revoked the bid.

**The promise check** lacked this rule, and failed `auction_lifecycle` and `signed_state` in a run with dropped bids. No client sees a dropped bid, so the model cannot predict its owner.
A first model accepted every validator to which an account with random key changes had sent a bid for the auction, which was nearly every validator.
It now accepts one only from a block in which the auction is open and a bid that the validator did not refuse as unauthorized is sent, unexpired and without a position, and has lost an authority that it had.
`test_bid_is_droppable_only_after_it_loses_its_authority` covers those conditions.

That was still nearly every validator. The model allowed a block up to 1 s older than the submission, so each bid of a key that had just gained its authority counted, although it committed.
A block now counts only if the recorder first saw it after the submission, and only a validator that accepted the bid or refused nothing.
In one recording of 14 such auctions, the model had accepted 16 validators beyond those of the certificates, counted after the change to refusals. It now accepts one, which the ledger lists and which had accepted a bid that never got a position.
The model still takes from the ledger whether such a bid was dropped or lost, because no answer shows that. The test is `test_only_a_validator_that_can_have_admitted_a_bid_before_a_block_can_drop_it_there`.
