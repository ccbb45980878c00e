# Deleting an unreadable object cleared the failure and started no repair

**Found by** an independent model tester, who followed the manual's advice for a read error in an old, pruned segment. `archive status` then showed no failure, and
`validator submit` removed the other archive, which had the only copy.

**Cause.** The retry of a failed read took "missing" for success. Only a lookup or the scrub would have found that window again.

**Fix.** The retry reports the window to the auditor, which lowers the confirmation and repairs it. Reported windows are now a set, because one report replaced another.

**First version.** The auditor took the lowest window of the set. A second tester showed that 50 lookups per second of lost windows then starved later repairs.
It now takes them in cyclic order (`repeated_reports_starve_no_window`).

**Second gap.** Until the auditor reached a window, about 100 ms per reported one, the status showed no failure, and a stop forgot the report.
A reported window is now a failure, and is in the progress file, until the auditor has saved its result and published the lowered height
(`a_restart_keeps_each_suspect_window_until_its_check_has_ended`). A kill within 100 ms of the first error still forgets it, as if no read had met it.

**Test.** `a_read_error_is_reported_across_a_restart` now deletes the object and waits for its repair.
