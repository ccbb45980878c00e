# A discarded branch's proofs halted the recovered chain

**Found by** the [seeded recovery test](seeded-recoveries.md), in its first run.

**Symptom.** A recovery discarded the registration of an archive, and a later update. The validator that held them returned. The other three stored its later proofs, and exited with "block 2 is committed here, but an approved chain recovery has discarded it".

**Cause.** An update of the archives, of roles or of the scheduled release changes only the configuration's number. So did a recovery. Both branches then had one configuration hash, and every later certificate of the discarded branch verified on the recovered chain, also for clients.

| Option | Result |
| --- | --- |
| A new field in the configuration | Every earlier client would fail to decode it, just after a disaster |
| Verifiers demand the [skipped epoch](bug-discarded-epoch-stops-chain.md) | A header does not show whether its recovery had rules version 4, and earlier clients would stay exposed |
| **The recovery changes `batch_quota_bytes` by one** | Chosen. Nothing has used that field since rules version 1, and no command sets it. Earlier clients refuse the discarded branch unchanged |

**Test.** `the_proofs_of_a_discarded_branch_do_not_extend_the_recovered_chain`, and seed 3.

**Cost.** An obsolete field has a second meaning. A recovery that 0.5.0 has proposed keeps the bug.
