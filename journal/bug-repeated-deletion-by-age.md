# A deletion by age was detected only the first time

**Found by** an independent model tester.

**How it showed.** A clean-up by modification time deleted a store's oldest objects, and the node repaired them. The next clean-up
deleted the next oldest. The store stayed confirmed without a failure, so one store held that history while the ledger showed two.

**Cause.** The check looked at the window with the lowest number. After its repair, its objects were the youngest in the store.

**Fix.** `DeletionSweep` lists the old windows in groups of 1,000, and remembers each group's oldest object. Every 20 s it lists the
next group in rotation and the group with the oldest object. A window that lacks its index, or that object, is verified. A cursor
on the first unrepaired window would be cheaper, but repaired objects age too, so deletions can advance at several places.

**Cost.** By calculation, about 60 list requests per 20 s at 40,000 tx/s, and six on an idle chain. After a start, the first pass
takes at least a second per group, or five minutes per year of history.

**Test.** `archives::lost_blocks::a_repeated_deletion_by_age_is_repaired_each_time`, which failed before the fix.
