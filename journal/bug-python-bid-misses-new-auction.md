# Python could not bid in an auction that had just been created

This was a lead of an independent model tester. With proxies that replayed the validators' signed state from before an auction's creation, `place_bid` raised `NotFoundError`, although another client held the creation's certificate.

**Cause.** The lookup of the terms accepted the first state that more than `f` stake had signed, which can lag.

**Fix.** If that state lacks the auction, `prepare_auction`, `seal_bids` and `place_bid` wait for a block later than the call and read again, as `withdraw_bid` does.

**Cost.** An unknown id takes about one commit longer, and raises `UnavailableError` while nothing commits.

**Test.** `test_bid_finds_an_auction_that_the_first_answers_lack`, which failed before the fix.
