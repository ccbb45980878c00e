# Loading a newer sealing key hid the older ones

**Found by** an independent model tester, with a script on four processes.

**Symptom.** A validator missed a reshare and returned while commits lagged. It helped to open an auction of the newer key, and then released no share for one of the older key, which was voided.

**Cause.** The share loader takes a round as erased if the secrets lack it and hold a later one. It computes a closed auction's key first, so it inserted that later round itself.
Only key generation loaded the skipped rounds, and that waits until the validator is current.

**Fix.** The loader compares with the highest round on disk, which its own results do not change.

**Cost.** None found.

**Test.** `loading_jobs_compute_the_shares_of_an_older_key_after_those_of_a_newer_key`, seen to fail before the fix.
