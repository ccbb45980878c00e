# A configuration proof was accepted although its block ended no epoch

**Found by** an independent model tester in the code.

**Cause.** The verifiers compared `next_configuration_hash` and the number, but not `ends_epoch`. No honest validator signs such a
header, so it takes a quorum's keys, which could set the flag too. The effect was only that an impossible block verified.

**Fix.** A proof's header must have `ends_epoch`. Every proof that a validator has made has it, so there is no cost.

**Test.** `a_proof_must_be_certified_by_the_previous_configuration_and_lead_to_the_next`.
