# A moved validator looked unreachable, which disabled the quorum check of an update

**Found by** an independent model tester, who moved a validator by the runbook and switched the old machine off.

**Symptom.** `validator list` always showed it as `unreachable`. With another validator on a lost disk, `validator submit` then committed a
stake change whose quorum needed that validator, and the chain halted for good.

**Cause.** A new client connects to every endpoint before it knows the ledger's addresses, and a status query failed with that attempt.
The check then saw no quorum of the current set, concluded that it could not judge, and permitted the update.

**Fix.** A new address ends a connection attempt, and the query is repeated there. `validator submit` refuses a change of stake unless it
reaches a quorum of the new set. Repeating every failed query was rejected, because it doubles the wait for a validator that is down.

**Cost.** An operator whose endpoints lack a quorum must complete them, or pass `--force`.

**Tests.** `a_query_follows_a_moved_validator_while_its_old_address_is_silent` and `a_stake_change_without_a_reachable_quorum_needs_force`.
