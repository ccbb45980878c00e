# A list stayed undetermined if pruning reached it during the call

**Found by** an independent model tester, on real processes: 976 of 4,800 expired transfers had no outcome after 40 s.

**Cause.** `submit_all` divided its list into pruned and retained ids once. An id that was pruned afterwards got a scan of 120 s of blocks to itself, and scans run one at a time.

**Fix.** While it waits for expired transactions, it asks each second whether the oldest is pruned, and then divides the rest again. A cancelled submission aborts its lookup, or up to 32 scans would precede the shared one.

**Test.** `test_list_shares_a_scan_if_pruning_starts_during_it`, which counted 60 scans for 60 ids without the fix.

**Cost.** One lookup per second while a list has undecided transactions that had expired at its start.
