# A validator kept and served a block that a recovery had discarded

**Found by** an independent model tester, on processes. The case of a discarded change of configuration is from [the earlier check](recovery-check.md).

**Symptom.** A recovery approved prepared blocks at heights where an absent validator had committed others. That validator returned, synced a snapshot, became ready, and served its own blocks with valid certificates.

**Cause.** A block counted as an ancestor of the recovery block if its height and time were lower. Nothing linked a fetched block to the stored one below. Nodes asked only for configuration proofs after their latest, so they never saw a rival of that one.

**Fix.** Ordinary commit proofs never conflict, so only the at most 126 approved blocks below a recovery block are in doubt.

- Validators store those headers in a file, serve them, and compare them with their blocks at every start. One whose last block is at such a height syncs nothing until it has them.
- Catch-up takes no ordinarily committed block at such a height. State sync fetches them from the recovery block down, so a peer cannot hand over a discarded one.
- A stalled validator compares its last 16 proofs with its peers'. Retired keys can forge a recovery, so more than `f` of the current stake must send the rival.

**Wrong guess.** The first design fetched the blocks themselves for the link. Validators prune after ten minutes by default, so every absent validator that returned later would have needed a new disk.

**A fault of the fix.** The headers were first stored in `configurations/`, by another thread than the proofs. Both used that directory's one temporary file, and a validator failed in 1 of 200 runs of a cluster test. They now have their own directory: `proofs_and_ancestries_are_written_concurrently`.

**A flaky test.** Once, a peer's proof arrived before the validator's start had returned, so the start itself failed with the expected error. The tests now accept it from either.

**Tests.** In `cluster/chain_recovery.rs`: `a_validator_halts_if_a_recovery_has_replaced_a_block_below_the_recovery_block`, `a_validator_whose_last_block_is_kept_follows_a_recovery`, and `a_validator_halts_if_a_recovery_has_discarded_its_configuration`, which was an expected failure. In `dalton-consensus`: `a_block_that_a_known_recovery_may_have_discarded_is_not_accepted`.

**Cost.** Two peer messages and one small file per recovery. A validator that passes a recovery by catch-up rebuilds its ledger once.

**Open.** Offline, a checkpoint refutes a discarded certificate only from the recovery block's parent up, because it holds no lower header. Until a returning validator hears of the recovery, it serves its blocks, though it is not ready.

Neither can be closed without a cost. A validator that has heard nothing since its last block has the state of one in a partition, which must serve its blocks. And a checkpoint holds the same proofs whether such a certificate was kept or discarded,
so refusing it would also refuse the kept certificates of those 125 heights. Proofs with the ancestry would change every certificate's format. `known_issue_a_checkpoint_refutes_each_block_that_a_recovery_has_discarded` is an expected failure.
