# `archive status` missed failed uploads of the open window

**Found by** an independent model tester, as a lead. An archive that could store no tail reported no failure until its window ended.

**Cause.** The writer retried such an upload and only logged the error.

**Fix.** It keeps the last result, which the status shows as "cannot store the open window" until an upload succeeds or the window is stored.

**Test.** `an_archive_node_reports_failed_tail_uploads_until_one_succeeds`.

**Cost.** None. While blocks arrive, the status changes when the next upload starts, about 4 s later.
