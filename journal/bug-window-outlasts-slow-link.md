# A shrunken window outlasted a slow link

**Found by** an independent model tester, on real processes.

**Symptom.** The links to one validator carried 30 KB/s for 15 s. After their repair, a quorum that needed it committed nothing for 3 to 9 s.

**Cause.** The window of `Bulk` regrew by 5% per round trip for 20 round trips, and the fetcher's windows per source had shrunk too.

**Fix.** If heavy loss lasted at the smallest window, its end restores the windows. Otherwise growth doubles with each round trip without queue or loss, from the third on.
The fetcher restores its windows once commits wait for it.

A second model tester measured 2.8 to 3.2 s after that. The growth still took ten round trips, and sources that had timed out on the slow links got no urgent request.
Now the windows are also restored when a link delivers 10% more than it did behind a queue, or when the standing queue of a link below the lowest rate disappears.
Earlier timeouts no longer count against a source that is delivering.

**Failed attempt.** Not repeating a request to a source that still owes the batch, and no timeouts while every source is busy, changed nothing measurable.
Taking the highest single sample as the rate behind a queue left a link unrestored in one seed of ten (2.5 s). Two successive samples now count.

**Cost.** A wrong restoration overflows the link for a round trip.

**What remains.** The missed data must still be fetched. With 8 MB at a round trip of 200 ms, the pause was 1.5 to 1.9 s in twelve seeds, and 3.1 to 3.6 s in five before.
At 320 ms it still exceeds 2 s: an independent model tester measured 2.2 to 2.7 s on real processes. `quorum-needs-distant-validator-after-slow-links.toml` expects that failure (2.6 s). No further fix was tried.

**Tests.** The three `bulk_recovers_*` tests that repair a link, and `quorum-needs-validator-after-slow-links.toml`.
