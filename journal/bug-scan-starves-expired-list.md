# After a busy period, an expired list got no outcome on a slow link

**Found by** an independent model tester, on real processes: all of 1,500 stayed `Undetermined` at 1 Mbit/s. It was a regression of [the scan](bug-expired-list-stays-undetermined.md).

**Cause.** One new block stood for the size of the 120 s before it, and a scan was never abandoned.

**Fix.** The scan ends once it has read as much as the lookups would, and the rest is decided one by one.

**Test.** `test_scan_of_large_blocks_yields_to_lookups`.

**Cost.** A wrong estimate adds the size of the lookups once, and what the stream has read ahead.

**Second find.** With that fix, 244 of 2,200 still had no outcome after 60 s. A list that had expired before the call was sent and refused before each lookup, which took 2.6 kB per id.
It is now only looked up, if it has over 60 ids and a new block has shown that validators can answer. The test is `test_long_expired_list_is_not_sent`.
