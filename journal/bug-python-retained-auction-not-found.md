# Python denied an auction that one validator still held

**Found by** an independent model tester, as a lead from reading the code. A test with proxies before real validators confirmed it; the
ledger's dropping of the auction is mocked there.

**Symptom.** `wait_for_result` raised `NotFoundError` for an auction that the ledger had dropped, although one validator held its result.

**Cause.** `fetch_event` stopped once more than `f` stake and every archive had answered `not_retained`. That shows only that one honest
validator lacks the blocks. `get_settlement` uses the same function.

**Fix.** Every listed validator is asked. Only up to `f` stake may remain without an answer, and each of those is awaited for 5 s.

**Cost.** While a validator is down, `NotFoundError` takes 5 s. If the only holder is unreachable for that long, it is still raised.
A client cannot tell that holder from a Byzantine validator that never answers, so waiting longer would let one liar turn every mistyped id into a timeout.

**Tests.** `test_dropped_auction_is_found_at_its_only_holder` and `test_unknown_auction_is_reported_with_a_frozen_validator` in
`python/tests/test_lookups.py`.

**Expected to fail**, for what remains: `test_known_issue_auction_at_an_unavailable_holder_is_not_found`.
