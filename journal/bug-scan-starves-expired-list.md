# After a busy period, an expired list got no outcome on a slow link

**Found by** an independent model tester, on real processes: all of 1,500 stayed `Undetermined` at 1 Mbit/s. It was a regression of [the scan](bug-expired-list-stays-undetermined.md).

**Cause.** One new block stood for the size of the 120 s before it, and a scan was never abandoned.

**Fix.** The scan ends once it has read as much as the lookups would, and the rest is decided one by one.

**Test.** `test_scan_of_large_blocks_yields_to_lookups`.

**Cost.** A wrong estimate adds the size of the lookups once, and what the stream has read ahead.
