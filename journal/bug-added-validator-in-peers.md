# A validator that missed an addition refuses that key in `peers` (open)

**Found by** an independent model tester, who followed the runbook's step for a lost quorum.

**Symptom.** A validator was down while another was added. With the added key under `peers`, it exits with "not the public key of a genesis validator or a later one".

**Cause.** `peers` is checked against the stored configuration proofs, which end before the missed update.

**Not fixed.** Ignoring unknown keys would hide a mistyped one. No other fix was tried. Without that entry the validator starts and votes.

**Test.** `known_issue_a_validator_that_missed_an_addition_refuses_its_key_in_peers`.
