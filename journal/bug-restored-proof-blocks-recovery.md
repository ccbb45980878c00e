# A store with an update's proof but not its block allowed no recovery

**Found by** an independent model tester, on processes.

**Symptom.** An update committed in the archives' open window, and then every node was killed and every validator lost its disk. After `archive restore`, each `chain recover propose` failed: the update's block was certified, and no copy existed.

**Cause.** An archive node stored a proof at once, and its block only with the segment. The restore copied every proof, and a recovery keeps the block of each known proof.

**Fix.** The node stores a tail after each block that changes the configuration. A kill before that write, or while the node catches up, still leaves such a store. So `archive restore` names the missing blocks, and `--discard-unstored-updates` omits their proofs.

**Rejected.** Omitting those proofs always: a validator whose key the update has rotated needs its proof to start, and the loss of a certified block should be a decision.

**Tests.** In `cluster/archives/recovery.rs`: `a_running_archive_node_stores_the_block_of_each_configuration_proof` and `a_recovery_discards_an_unstored_update_only_if_the_restore_omits_its_proof`. The tester's script passes, and with the tail deleted it passes with the flag.

**A flaky test.** `an_archive_node_stops_if_its_last_block_is_below_a_recovery_and_not_its_ancestor` failed once in its set-up with `OutsideTerm`: the header that it alters was that of the archive's registration. It now commits a transfer first.

**Cost.** One write of up to 32 MiB per update. After the flag, an archive that holds the discarded proof needs an empty store.

## The order of the two writes

The node now stores a proof only after the tail with its block, and none that is ahead of the blocks that it follows. A kill between the two leaves a block without its proof, which a validator derives from the block.
So only a store of 0.5.0, a damaged one or one that was repaired from a later store needs the flag.

**Test.** `an_archive_node_stores_no_configuration_proof_before_its_block`.

**Cost.** The store of a lagging node no longer shows that a later update exists.
