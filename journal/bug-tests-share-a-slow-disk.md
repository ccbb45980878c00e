# Process tests failed together on a slow disk

**Found by** CI, in which 83 of 142 cluster tests timed out. In an earlier run only `a_client_that_does_not_read_is_paused_and_others_are_served` failed.

**Cause.** The test runner starts one test per core, so about 128 validators synced to one virtual disk. The log of the 83 failures shows starts of 12 s on empty
directories. That run was not reproduced, so the disk is the inferred cause.

**Wrong guesses** for the single test were the debt for malformed requests and TCP's backoff. With every `fdatasync` delayed by 225 ms and one by 2.5 s, it failed in 13 of 16 runs.
In 12, the validator closed the stalled connection after the documented 30 s. In one, it was not current and ended the stream as `Unavailable`, also as documented.
The test used to ignore that reply and wait for a minute, which matches the first failure.

**Fix.** At most eight tests of a process run validators at a time, and CI keeps their data in memory. The stream test reports any unexpected reply.
No timeout or workload changed.

**Cost.** In CI only the storage's own tests use a real disk. Slow disks are tested in the simulator and with stalled writes.
