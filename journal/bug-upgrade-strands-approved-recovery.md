# 0.6.0 could not finish a recovery that 0.5.0 had begun

**Found by** an independent model tester, on processes.

**Symptom.** Two of four keys approved a proposal with 0.5.0, and then all validators upgraded. 0.6.0 called that proposal malformed, the two keys refused any other, and 0.5.0 refused the data.

**Cause.** The recovery block's hash covers its rules version, and every step rebuilt the block with the current one. `an_approval_record_without_a_round_is_a_lock` missed it, because its old record held a hash of 0.6.0.

**Fix.** `approve`, `install` and the start use the rules version that matches the proposal's header, but never one below the parent block's. Under version 4 they also derive the lost sealing keys as 0.5.0 did, or a key without a lock could not approve.

**Tests.** In `cluster/chain_recovery.rs`: `a_proposal_of_the_previous_rules_version_commits`, and the test above, which now locks a block of version 4. The tester's script passes with the 0.5.0 binary. No test covers the parent's bound or the lost keys of version 4.

**Cost.** A proposal of version 4 can [void an auction that could be opened](bug-recovery-voids-openable-auction.md). `approve` lists it under `Voids`.
