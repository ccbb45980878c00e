# Python denied an auction that one validator still held

**Found by** an independent model tester, as a lead from reading the code. A test with proxies before real validators confirmed it; the
ledger's dropping of the auction is mocked there.

**Symptom.** `wait_for_result` raised `NotFoundError` for an auction that the ledger had dropped, although one validator held its result.

**Cause.** `fetch_event` stopped once more than `f` stake and every archive had answered `not_retained`. That shows only that one honest
validator lacks the blocks. `get_settlement` uses the same function.

**Failed attempt.** Every validator was asked, but up to `f` stake could stay silent for 5 s, so that a mistyped id was reported during an outage.
An unreachable holder still gave `NotFoundError`. The two cases give a client the same replies, so it cannot answer one without misreporting the other.

**Fix.** `NotFoundError` needs an answer from every listed validator and archive. Otherwise the lookup raises `UnavailableError`, with each node's reply.
The Rust client's `UnknownAuction` already states that it proves nothing.

**Cost.** While a listed node is down or silent, a mistyped auction id takes `timeout_s` and raises `UnavailableError`. `get_auction` still returns `None` at once.

**Tests.** In `python/tests/test_lookups.py`: `test_dropped_auction_is_found_at_its_only_holder`, `test_auction_at_an_unavailable_holder_is_unavailable`, and
`test_frozen_validator_does_not_count_as_lacking_an_auction`, which replaces the failed attempt's test of the opposite.
