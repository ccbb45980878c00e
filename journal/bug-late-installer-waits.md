# A validator that started late after `install` waited forever

**Found by** an independent model tester, on processes.

**Symptom.** The others finished the recovery and then rotated their keys. The late validator kept waiting for commit votes, also after a restart. The chain itself stayed halted if a prepared block rotated the only validator that had finished.

**Cause.** The exchange of commit votes linked to the stored configuration only. It handled proofs from the relay, but never enabled the relay, and asked no endpoint.

**Fix.** It uses the relay, asks its endpoints every 10 s, and links to the latest configuration once that is past the recovery. Before that it only replaces rotated keys, so that a removed validator keeps its link. It also ends at a switch to a later release, which no test covers.

**A fault of the fix,** which the same tester found. It replaced a key as soon as any peer sent the rotation's proof. An absent validator can hold that while the rotated one still waits with its old key, so nobody finished. A key is now replaced only with the recovery's own proof: `waiting_validators_keep_the_old_key_of_a_rotation_that_only_an_absent_one_has_committed`.

**Tests.** `waiting_validators_follow_the_only_finished_one_to_its_rotated_key`, `a_late_installer_follows_the_rotation_of_every_other_key` and `a_late_installer_learns_the_addresses_of_its_peers_from_its_endpoints`.

**Cost.** A waiting validator asks its endpoints every 10 s. A running one is unchanged.
