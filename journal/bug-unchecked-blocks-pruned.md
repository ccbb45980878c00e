# Validators pruned blocks that no recent check covered

**Found by** the model that wrote the archive node, which listed it as a limit. The tests below first reproduced it.

**How it showed.** A validator kept more history than the others, and no archive had its address. Both stores lost one of those
old blocks. When its retention was lowered, it pruned the last copy. Separately, a segment that was corrupted in place, with its
modification time kept, was pruned without a repair.

**Cause.** A confirmation had only a height. The validator assumed that archives had asked for its `history_start` within two
minutes. And a check read an object again only if its version had changed. Blocks before a gap are below `history_start`, so they
were not checked for any validator.

**Rejected designs.** Signed notices sent directly to each validator need no new operation, but a validator with a private client
port would never prune. Covering only freshly read windows has the same effect as soon as such a validator lags by one window.

**Fix.** The new operation `confirm_archive_ranges` names the blocks that the check covered, and validators prune no others. They
take the ranges from committed blocks, so the ledger's state and snapshots are unchanged. Archives ask for each validator's oldest
stored block, and verify the windows after it every 50 s. The ranges omit the first window after that without a read in the last
60 s. This replaced the validator's limit of 1,310 blocks per advance and its two-minute wait.

**Cost.** A new operation and a new data selection. By calculation, with the default window an archive reads each window about
four more times. A validator that no archive reaches stops pruning if it is over a day behind the others, and otherwise prunes on
object versions alone. Corruption after the last read is still unknown when the block is pruned.

**Tests.** `archives::lost_blocks::a_validator_that_no_archive_reaches_keeps_blocks_that_no_check_covers` and
`archives::lost_stores::corruption_that_keeps_the_version_of_an_object_is_repaired_before_pruning` failed before the fix. Unit
tests in `pruning.rs` and `archive/coverage.rs` replace those of the removed limits.

**Expected to fail**, for what remains: `known_issue_damage_after_the_last_check_does_not_stop_pruning`.

`known_issue_a_validator_that_no_archive_reaches_may_prune_a_corrupt_block` is expected to fail: the ranges include a block that only
such a validator holds, although the store's copy is corrupt with an unchanged version.
