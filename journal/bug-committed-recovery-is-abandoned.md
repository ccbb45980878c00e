# Locked keys abandoned a committed recovery and certified a rival

**Found by** an independent model tester, on processes, in the new [rounds](bug-split-approvals.md).

**Symptom.** Validator 3 alone held a committed update, which recovery A discarded. A committed at validator 0, which then stopped. Validators 1 and 2 met validator 3, followed its branch, and certified recovery B on it. Validator 0 later served A's block to new clients.

**Cause.** A waiting validator gave up its recovery on any conflicting proof, also an ordinary one. And an approval record was void once the ledger had left its epoch, on whichever branch.

**Fix.**

- The record holds the number of recoveries below its block. Only a further recovery in the ledger voids its round and lock. This alone prevents the rival, also after a deleted `pending-recovery` or on an empty disk.
- A waiting validator takes conflicting proofs only if they include a recovery. Its warning names the discarded height.

**Tests.** In `cluster/chain_recovery.rs`: `a_lock_outlasts_a_discarded_block_that_ends_its_epoch` and `a_discarded_update_does_not_end_the_exchange_of_commit_votes`. Both use the real start, and fail without their part of the fix.

**On processes.** The tester's script no longer reaches its second recovery, because validators 1 and 2 keep waiting. With their `pending-recovery` deleted, their keys refuse B. When validator 0 returns instead, all three store A and validator 3 exits.

**Cost.** A key that has approved an abandoned proposal needs a later `--round` in the next recovery, even after the chain has continued.

**Open.**

- In that last run validator 3's [votes of the discarded epoch](bug-discarded-epoch-stops-chain.md) stopped the chain, which continued after a second recovery with `--discard-prepared`. That is fixed.
- A record of 0.5.0 has no such number, so the end of its epoch still voids it, until the key signs with 0.6.0: `known_issue_a_lock_of_release_0_5_0_outlasts_a_discarded_block_that_ends_its_epoch`.
- If over `f` keys lose their records and certify a rival, the holder of the first recovery does not exit. Such a key equals one that never approved, which must be able to: `known_issue_keys_without_their_approval_records_approve_no_rival_of_a_committed_recovery`.
- Keys that only a discarded update has added hold no lock. If they are a quorum of its configuration, that branch can continue. No rule can stop it: those validators cannot tell the recovery from a partition, in which they must commit. `known_issue_the_keys_of_a_discarded_update_commit_nothing` is an expected failure.
- The model of the rounds still has no block that ends the epoch.
