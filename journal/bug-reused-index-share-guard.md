# A reused validator index defeated `sealing_shares_in_use`

**Found by** an independent model tester, on five validator processes.

**Symptom.** While a reshare was pending, the operator removed validator 4, added a standby that took index 4, and removed
validator 3. The last update was applied, three of five shares were left, and the open auction was voided.

**Cause.** `loses_shares` counted an earlier removal only while its index was vacant. A round names its holders by index.
The same count ignored a holder that had replaced its disk since the round.

**Rejected.** Comparing the holder's public key: a validator that is removed and added again with the same key has
destroyed its disk, and a rotated key keeps its shares. Refusing every removal while a reshare is pending: it refuses safe
removals, and Byzantine rejoins could keep it so.

**Fix.** Under rules version 3 a share is also lost if the validator at its index was added, or has rejoined, after the round
started. Both times were already in the state, so the rule also covers what happened under 0.3.0.

**Cost.** A removal right after a rejoin can be refused until the reshare completes.

**Tests.** `a_validator_at_a_reused_index_does_not_count_as_the_holder_of_its_shares` and
`the_shares_of_a_rejoined_validator_count_as_lost_until_the_reshare` in `crates/dalton-ledger/tests/ledger/sealing.rs`.
