# Python denied the client's own bid in flight

**Found by** an independent model tester.

**Symptom.** One thread was in `place_bid`. Another called `withdraw_bid`, got `NotFoundError`, and the bid won 300,000.00.

**Cause.** A bid was recorded as sent only after its submission had ended.

**Fix.** It is recorded before it is sent, and forgotten when every submission of that id has failed for good. A count is needed, because a
failed amendment must not erase the bid that it amends.

That alone was not enough. A withdrawal that overtakes its bid has the failing result `withdrawal_before_bid`, so the call would have raised
although it had stopped the bid. For the client's own bid it now returns.

**Cost.** None.

**Tests.** `test_bid_in_flight_is_withdrawn` and `test_expired_bid_is_not_withdrawn` in `python/tests/test_bidding.py`.
