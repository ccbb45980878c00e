# A verification missed a proof or its block in the open window

**Found by** an independent model tester, on real processes.

| Damage | How it showed | Cause | Fix | Test |
| --- | --- | --- | --- | --- |
| The newest configuration proof is deleted | `archive verify` called the intact tail damaged, and `--repair-from` said that an intact copy lacks the next block. Deleting that tail, as the manual advises, would have lost certified blocks | Only the repair of a finished window copied proofs | The error names the proof. A repair copies it, if its block is the last stored one | `a_lost_proof_of_the_open_window_is_named_and_repaired` |
| The tails are deleted, and the proof of an update in them remains | `archive verify` exited with 0, and `--repair-from` did nothing. `archive restore` then printed `Lacks` | Only segments and tails counted as evidence of a later height | A repair copies the blocks through the window of the last proof | `a_lost_block_of_a_stored_proof_is_repaired` |

**Cost.** A repair of a finished window copies all proofs of its sources, so a store that lags then also gets the blocks up to the last of them, as tails.

## Open

Without a copy, `archive verify` still passes the second store: `known_issue_a_lost_block_of_a_stored_proof_is_not_reported`. A first fix reported it as damage, and failed `a_crash_at_any_write_loses_nothing`.
Release 0.5.0 stores a proof before its block, and so does a repair, so an undamaged store can hold the same objects. Nothing in a store records who wrote a proof.
