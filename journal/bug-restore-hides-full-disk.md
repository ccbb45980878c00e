# `archive restore` did not name a failed write

**Found by** an independent model tester, on a full disk: "the storage is closed or has failed".

**Cause.** The error went to a log that this command does not show.

**Fix.** The command returns the storage's own error.

**Test.** `test_restore_names_the_cause_of_a_failed_write`, with a limit on the size of files. **Cost.** None.
