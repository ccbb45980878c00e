# Deleting an unreadable object cleared the failure and started no repair

**Found by** an independent model tester, who followed the manual's advice for a read error in an old, pruned segment. `archive status` then showed no failure, and
`validator submit` removed the other archive, which had the only copy.

**Cause.** The retry of a failed read took "missing" for success. Only a lookup or the scrub would have found that window again.

**Fix.** The retry reports the window to the auditor, which lowers the confirmation and repairs it. Reported windows are now a set, because one report replaced another.

**Cost.** None measured. Between the report and the auditor's next iteration, normally 100 ms, the status shows no failure, and a stop forgets the report.

**Test.** `a_read_error_is_reported_across_a_restart` now deletes the object and waits for its repair.
