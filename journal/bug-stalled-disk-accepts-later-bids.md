# A validator with a stalled disk accepted a bid that it could not send

**Found by** an independent model tester, with a script on four processes.

**Symptom.** Log syncs hung for 25 s. The validator accepted a bid for a cutoff 8 s later, and the bid was lost.

**Cause.** Admission checked that the bid slots of the chain's next cutoff were reserved, not those of the bid's own.

**Fix.** It checks the bid's own cutoff, and otherwise refuses the bid as `Unavailable`. The close was also wrongly `complete`: see `bug-complete-close-after-lost-bid.md`.

**Test.** `an_owner_with_a_stalled_disk_accepts_only_bids_whose_own_cutoff_is_reserved`, seen to fail before the fix.
