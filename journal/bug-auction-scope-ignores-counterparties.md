# The scope `auction` applied its counterparties only to creations

An independent model tester gave a key the scope `auction` with one counterparty. It could not create an auction for another bank, but it could cancel or postpone one, and announce an auction that is open to everyone.

**Cause.** Only the arm of `CreateAuction` in `is_in_scope` read the counterparties.

**Fix.** Under rules version 5, a cancellation or a postponement needs the same bidder list as a creation. An announced auction has no list, so such a key cannot announce one.

**Test.** `counterparties_limit_every_operation_of_the_scope_auction`, which also pins rules version 4. `scoped_keys_deal_only_with_their_counterparties` had asserted the fault: it expected such a key to cancel an auction without a list. It now expects the refusal.

**Cost.** A program that relied on the wider authority needs a key without counterparties.
