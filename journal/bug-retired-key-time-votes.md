# A time vote of a retired key drops the votes of the new key

**Found by** an independent model tester: after a key rotation, the leader's log called the honest validator a forger.

**Cause.** Time votes carry on across an epoch boundary, and a leader verifies one only when it selects it. The old process votes until it commits the rotation,
and resends those votes to each new leader. `verify_selection` answered one invalid signature by dropping all votes of that index. It remembers nothing, so later votes count.

If the new process has already sent a vote, that one is dropped too. Each later vote starts where the dropped one ended, so none is eligible.
A quorum that needs this validator then waits until it sends a covering vote again, as after a view change or an abandoned close.

**On processes** the stall did not occur. With one of four validators down and one-way delays of 60 and 140 ms, all 24 rotations logged the warning,
and a new block committed 0.6 to 1.9 s after the new process started. In 13 of them the votes were dropped only after that start. Cutoffs were not tested.

**Fix.** At the first invalid signature after a change of a validator's key, the leader verifies each of its votes and keeps the valid ones. That costs at most 768 verifications per change.
The warning for further ones says that a vote is not signed with the current key.

**Rejected.** Clearing the votes at the boundary misses those that arrive afterwards. Always verifying each vote lets a liar cause 768 verifications per message.

**Test.** `a_vote_of_a_retired_key_does_not_drop_the_votes_of_the_new_key` finds no quorum without the fix.

## Other reactions to a retired key's signature

These were read in the code, and are unchanged.

| Signature | Reaction |
| --- | --- |
| Prepare or commit vote | None: the tallies start again in each epoch |
| Stored cutoff vote or batch id | Removed at the boundary |
| Batch id that arrives later | Its sender's ids are ignored for 150 ms. The owner's are no longer verified in groups |
| Chunk from its owner | The owner's stream is ignored for 1 s |
| Chunk from a relay | That relay's forwarded chunks are ignored for 60 s, although it is honest, and other relays are chosen |
