# A leader could make any close degraded

**Found by** a model that read the code. It was not shown on processes.

**Symptom.** A Byzantine leader lists an invented id in its own cutoff vote and asks for it. Every honest validator signs that it is missing, and the close is `degraded`.

**Cause.** Any missing batch degraded the close, also one that too little stake listed for the block to hold it.

**Fix.** Under rules version 3 only a missing batch that more than `f` stake lists does. An honest validator then held it and lost it. `promise-check` has the same rule.

**Cost.** The status of a certificate depends on its block's rules version.

**Test.** `a_leader_cannot_degrade_a_close_with_an_invented_id`, seen to fail before the fix. It also checks that version 2 keeps its status.
