# A validator that missed an addition refused that key in `peers`

**Found by** an independent model tester, who followed the runbook's step for a lost quorum.

**Symptom.** A validator was down while another was added. With the added key under `peers`, it exits with "not the public key of a genesis validator or a later one".

**Cause.** `peers` is checked against the stored configuration proofs, which end before the missed update.

**Fix.** The start asks its peers for the missing proofs, as it already did for an unknown own key, and then checks `peers` again.
Ignoring unknown keys was rejected, because it would hide a mistyped one.

**Cost.** A start with a mistyped key takes 5 s to fail. The start also fails while no validator that knows the addition is running.

**Test.** `a_validator_that_missed_an_addition_accepts_its_key_in_peers`.
