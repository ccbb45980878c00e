# Statements time out behind a proxy that buffers

**Found by** an independent model tester, on real processes. The second of two nginx buffers responses, and every statement and past balance timed out.

**Cause.** The response of a bounded account stream stayed open for 20 s after its last frame, because the gateway expected any number of answers for a stream.

**Fix.** A stream counts as answered with its final failure.

**Tests.** `test_statement_passes_a_buffering_proxy`, `only_the_final_failure_answers_a_stream`.

An endless stream still needs a proxy that does not buffer: `test_known_issue_account_stream_stalls_behind_a_buffering_proxy`.

**Cost.** None: the response only ends earlier.
