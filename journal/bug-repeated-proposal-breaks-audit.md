# A repeated proposal made an honest auction's audit fail

An independent model tester submitted an approved bid twice, and another bid was refused later in the block of the repetition. The auction settled correctly, but its audit file did not verify.

**Cause.** The ledger returns `proposal_already_executed` before the bid reaches its auction, so it records no event. `is_auction_event` counted the transaction, and the selection of the first refusals then dropped the real one.

**Fix.** `is_auction_event` excludes that result. The ledger does not change, so auctions that are already in this state verify too. The only other result that precedes an operation, `transfer_limit_exceeded`, needs a transfer.

**Test.** `a_repeated_proposal_is_no_event_of_its_auction`.

**Cost.** None.
