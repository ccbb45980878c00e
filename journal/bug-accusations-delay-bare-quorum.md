# Accumulated accusations delay a quorum that needs the accused (open)

**Found** by reading the [accumulated penalty](bug-unattested-liar-escapes-penalty.md#fix-accumulate-the-accused-time), and reproduced in the clock's virtual mesh.

**Symptom.** Liars hide an undisciplined validator's drift until it has been accused for 150 s in total. It then signs nothing while a quorum attests accuracy, for up to 42 minutes.
That stops no commits, because the attesters are a quorum. If some of them stop, commits pause for 27 s, and not for those 42 minutes.

**Why the pause stays.** The validator cannot tell stopped attesters from Byzantine ones that are silent only toward it, and go on committing with the others. A timestamp would then convict it.
Only a quorum's statement that it attests nothing excludes that, and an attestation counts for up to 22 s. So under this penalty, the recovery within 2 s conflicts with the promise to penalize no honest validator.
Dropping the accumulation would let a liar sustain its skew again. Nothing was built. Disciplining the source ends the pause.

**Expected to fail:** `known_issue_accumulated_accusations_delay_a_quorum_that_needs_the_accused` in `dalton-clock/tests/mesh/hidden_drift.rs`. It also requires the pause to end within 30 s.
