# Python denied a bid whose placement was still fetching the terms

**Found by** an independent model tester.

**Symptom.** `withdraw_bid` started 10 ms after another thread's first `place_bid`. It raised `NotFoundError`, and the bid stayed in force.

**Cause.** A bid was recorded only once it was sealed, and the withdrawal read that record only before its own lookups.

**Fix.** `place_bid` records its bid for the whole call. The withdrawal also reads the record again before it raises, which covers
`submit_transactions`. Reading again alone would miss a placement whose lookups are slower than the withdrawal's.

**Cost.** A withdrawal that overlaps a `place_bid` retires the id even if that placement then fails its checks.

**Tests.** `test_bid_that_waits_for_the_terms_is_withdrawn` and `test_bid_sent_during_the_withdrawal_lookups_is_withdrawn` in
`python/tests/test_bid_concurrency.py`.
