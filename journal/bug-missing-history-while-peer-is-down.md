# A validator reported missing history for as long as a peer was down

**Found by** an independent model tester, who added a validator to a pruned chain while one validator and one archive were down.

**Symptom.** It stayed `missing_history` although it held all that its peers did, so the runbook's next step was never allowed.

**Cause.** It compared its history with that of every member, and one that it had never heard counted as holding everything.

**Fix.** It compares with the reachable peers, once they are a quorum. The blocks that it lacks must still be confirmed by an archive.

**Test.** The last step of `a_validator_without_a_disk_starts_from_peers_or_from_an_archived_snapshot`, which timed out before the fix.
