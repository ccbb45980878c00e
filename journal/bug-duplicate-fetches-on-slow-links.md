# Duplicate fetches made catch-up on slow links two to three times slower

**Found by** an independent model tester, on four processes behind a rate-limiting proxy. The fix for [silent sources](bug-silent-batch-source.md) caused it, and no release has it.

**Symptom.** The quorum needed a validator that had to fetch 10 MB in large batches over two links. Seconds without a commit:

| Each link | Transfer time | 0.3.0 | With the bug | Fixed, one run |
| --- | --- | --- | --- | --- |
| 1 MB/s | 5.2 | 6.6 to 6.8 | 11.7 to 12.5 | 8.0 |
| 500 KB/s | 10.3 | 14.8 to 22.9 | 34.3 to 43.0 | 17.8 |
| 300 KB/s | 17.2 | 28.5 | 94.5 | 28.5 |
| 150 KB/s | 34.4 | 67.0 | Over 150 | 70.4 |

**Cause.** Each batch started with a transfer allowance of 500 ms. A request cannot be cancelled, so each timeout added a copy, which delayed the next batches into their timeouts.

**Fix.** The fetcher measures every large copy that arrives, even after its timeout. A source gets at least twice the time that the fastest measured source needs for a batch.
The measured sources must hold more than `f` stake, and the measurements end with the fetch. An allowance per source was rejected, because a Byzantine source would choose its own.

**Failed attempt.** With an allowance of at most 10 s and records kept for 30 s, the slowest case took 149 s. The limits are now 20 s and 2 minutes. The other three rows were measured with the first limits.

**Cost.** On slow links a silent source is replaced only after twice a batch's transfer time, and one that keeps delivering after four times as long.
A stall during a fetch counts as transfer time until the next large batch arrives.

**What remains.** Duplicates are still requested until the first answers arrive.

**Second fix.** A Byzantine source that answered one large batch quickly restored the short timeouts for 2 minutes. The fastest source no longer counts in this fetch once a request to it times out
while another source is over twice as slow. The test is `one_quick_answer_does_not_shorten_the_timeouts_after_its_source_has_timed_out`.

**Tests.** `large_batches_on_slow_links_are_fetched_with_few_duplicates` took 2.7 to over 10 transfer times before the fix, and takes 1.1 to 2.2.
`only_slow_answers_of_all_measured_sources_in_this_fetch_delay_a_retry` covers the conditions.
