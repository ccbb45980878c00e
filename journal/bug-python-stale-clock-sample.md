# One slow reply put Python's cluster time behind for 10 s

**Found** by an independent model tester in the Rust client, with a pointer to the same code in Python. A test reproduced an error of 2 s.

**Cause.** A sample is behind by its reply's delay, and was reused whatever its round trip.

**Fix.** `get_time_ms` reuses no sample whose round trip exceeded 250 ms. Above 1 s the background task replaces it within 5 s, and it moves
an earlier offset only as far as it proves. Signing still uses the latest sample, so that no bid waits for a lookup.

**Cost.** A client that is over 250 ms from the nearest third of the stake makes a lookup in each `get_time_ms`.

**Test.** `test_time_is_measured_again_after_slow_replies`.
