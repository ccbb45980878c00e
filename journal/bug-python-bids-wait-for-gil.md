# Pre-sealed Python bids were late beside busy threads

**Found by** an independent model tester.

**Symptom.** 100 sealed bids, submitted 1.08 s before the cutoff while two other threads computed, were all `bid_late`.

**Cause.** The check for renewal read the cluster's time once per bid. Each read crossed to the event loop's thread and back, and waited
for the GIL both ways.

**Fix.** A submission reads the time at most once.

**Cost.** None.

**Test.** `test_event_loop_call_count_is_independent_of_the_bid_count` in `python/tests/test_bid_concurrency.py`.
