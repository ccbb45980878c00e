# A validator that was not current reported an open auction as not retained

**Found by** an independent model tester. During an outage, `/result`, `/demand` and `/settlements/KEY` of an open auction answered 410, as for an unknown one.

**Cause.** The gateway took any failed state query for the sign of an archive node, and fell back to a query that finds only finished auctions.

**Fix.** If a validator's state query failed and the fallback finds nothing, the answer is 503 `unavailable`. A finished auction is still served.

**Cost.** An unknown auction is `unavailable` too, until the validator is current.

**Test.** `an_open_auction_is_unavailable_at_a_validator_that_is_not_current` in `dalton-node`.
