# A shrunken window outlasted a slow link

**Found by** an independent model tester, on real processes.

**Symptom.** The links to one validator carried 30 KB/s for 15 s. After their repair, a quorum that needed it committed nothing for 3 to 9 s.

**Cause.** The window of `Bulk` regrew by 5% per round trip for 20 round trips, and the fetcher's windows per source had shrunk too.

**Fix.** If heavy loss lasted at the smallest window, its end restores the windows. Otherwise growth doubles with each round trip without queue or loss, from the third on.
The fetcher restores its windows once commits wait for it.

**Cost.** A wrong restoration overflows the link for a round trip.

**Still open.** After a link of 1 Mbit/s, which loses nothing at the smallest window, the next 2 MB take about ten round trips: 2.4 s at 100 ms one way.

**Tests.** The two `bulk_recovers_promptly_after_*` tests, and `known_issue_bulk_needs_ten_round_trips_after_a_slow_link_is_repaired`.
