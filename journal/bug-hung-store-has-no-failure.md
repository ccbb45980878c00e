# `archive status` named no failure while a store hung

**Found by** an independent model tester, with a FIFO in place of a directory store's root. After 75 s the archive was 500 blocks behind and its confirmation had expired,
but the command exited with 0. Release 0.3.0 has it too.

**Cause.** An activity recorded a failure only when it returned, and requests to a directory have no timeout.

**Rejected.** A timeout cannot cancel a blocked system call, so each retry would take another thread.

**Fix.** The status has a failure if the last check, or the start, is older than a confirmation's lifetime. The process still waits for the blocked call when it stops.

**Test.** `a_store_that_blocks_requests_is_reported`, which failed before the fix.
