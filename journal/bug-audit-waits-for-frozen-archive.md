# An audit waited for a frozen archive on every second page

**Found by** an independent model tester.

**Symptom.** With one of two archives frozen, the audit of a pruned auction took up to 16.6 s instead of 1.2 s.

**Cause.** The client shuffled the archives for each query, and recorded no timeout.

**Fix.** For 60 s after a failed query, that archive is asked last. The record expires so that a slow archive cannot stay first.

**Cost.** An archive that has recovered gets fewer of that client's queries for up to 60 s.

**Test.** `an_archive_is_asked_last_until_its_failure_expires`.
