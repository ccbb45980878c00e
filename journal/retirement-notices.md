# When a retired validator exits

**Problem.** A removed validator exited 2 s after its removal. If the others crashed before they stored the proof, and were no quorum of the old set,
[the chain halted](bug-rotation-crash.md). Conversely, a validator without `endpoints` that missed its retirement [never exited](bug-retired-validator-never-exits.md).
Both have one cause: peers give a retired key no session, so it cannot tell success from an outage.

| Option | Verdict |
| --- | --- |
| A longer delay | Any outage can be longer |
| Ask the client ports | A genesis validator has no `endpoints` by default |
| Keep the removed key's link | It ends with a peer's restart or the reuse of the index, and gives a possibly stolen key a session |
| Answer its probes with the proof | Kilobytes for an unauthenticated packet of 77 bytes |
| Answer its probes with a signature | Chosen. A 7-byte prefix, the signer, the configuration number and the signature are exactly 77 bytes |

Only the last was built. We had called the second problem unfixable, because we assumed that only a proof could justify an exit.
Statements from more than `f` stake do too, and need no nonce, because they stay true. Each is signed once per configuration, so a probe costs a lookup.

An honest signer has committed a block of the new configuration. So a quorum of it has voted there, and has stored the proof and the epoch's last block before.

**Replays.** A key can be added again. A notice counts only if it is newer than the last configuration known to hold the key, and, for a member,
only while nothing commits. The exit follows 2 s later, in which peers can supply the newer proof.

**Rotation or removal.** A rotated process must exit without waiting, because the quorum may need its new key. A proof holds no list of changes, so a new key
at the same index counts as a rotation if it has stake and the same addresses. Otherwise the process waits, which an operator can always end.

**Cost.** A removed validator keeps running if it reaches less than a third of the new stake at its old addresses, until it learns of a later update. It logs `not_a_member`.

**An unknown key.** A wiped validator with a rotated key exited if its endpoints were down. It now asks again until all of them, or a third of the stake, have answered.
A mistyped key then waits too, with a warning.

**Tests.** In `update_crashes.rs`, the two `…runs_until_the_new_epoch_has_committed`, `a_validator_that_is_down_during_its_retirement_exits` and
`a_rotated_key_on_an_empty_directory_waits_for_its_endpoints`. All four failed before. If the removed machine stays down too, over `f` stake of the old set is down, and the chain waits as promised.
