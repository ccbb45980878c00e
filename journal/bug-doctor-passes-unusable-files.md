# The doctor passed files that the start refuses

**Found by** an independent model tester: another chain's data directory, one without manifests, and a TLS key that others can read.

**Cause.** The doctor had its own, weaker checks. It compared only the manifest's index, and never loaded the TLS files.

**Fix.** It calls the functions that the start uses, without the lock and the repairs.

**Test.** `the_doctor_refuses_files_that_the_start_refuses`, which failed before the fix.
