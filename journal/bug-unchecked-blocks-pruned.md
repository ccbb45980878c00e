# Validators pruned blocks that no recent check covered

**Found by** the model that wrote the archive node, which listed it as a limit. The tests below first reproduced it.

**How it showed.** A validator kept more history than the others, and no archive had its address. Both stores lost one of those
old blocks. When its retention was lowered, it pruned the last copy. Separately, a segment that was corrupted in place, with its
modification time kept, was pruned without a repair.

**Cause.** A confirmation had only a height. The validator assumed that archives had asked for its `history_start` within two
minutes. And a check read an object again only if its version had changed. Blocks before a gap are below `history_start`, so they
were not checked for any validator.

**Rejected design.** Signed notices sent directly to each validator need no new operation, but a validator with a private client
port would never prune.

**First fix.** The new operation `confirm_archive_ranges` names the blocks that the check covered, and validators prune no others. They
take the ranges from committed blocks, so the ledger's state and snapshots are unchanged. Archives asked for each validator's oldest
block, and verified a lookahead of windows after it every 50 s. For other windows, the ranges rested on object versions.

That left two cases. A validator that no archive reached had no lookahead, so it could prune a corrupt block. And a read permitted pruning for up to
120 s, even if it was from before the block became prunable. Covering only the lookaheads would have stopped an unreached validator for good.

**Fix.** Pruning has two phases. A validator announces the blocks that it no longer needs and that enough stores have confirmed. It also tells its
peers, which relay that to archives. Each check reads those blocks with their indexes and pointers, and its ranges are exactly what it has found intact. The
announcements only direct the reads, so a false one endangers nothing. This replaced the lookahead and the lifetimes of reads.

The first version announced and surveyed every 5 s. On a host with seven runnable threads per core, two cluster tests then timed out waiting for pruning,
so both now run as often as once a second.

**Cost.** A new operation, a peer message per second and two data selections. By calculation, validators keep up to 30 s more history, and an archive
reads each block once or twice more, instead of four times. A faulty validator can make each check read for its full 10 s.

**Tests.** `archives::lost_blocks::a_validator_that_no_archive_reaches_keeps_blocks_that_no_check_covers` and
`archives::lost_stores::corruption_that_keeps_the_version_of_an_object_is_repaired_before_pruning` failed before the first fix.
`a_check_from_before_a_block_became_prunable_does_not_permit_its_pruning` failed before the second. So did the unit test of the old ranges that
`the_ranges_include_only_blocks_that_the_check_has_read_intact` replaces.

**What no protocol can close.** A store can be damaged after its last read and before the deletion, here at most 60 s later. Take any execution in which
a validator deletes a block, and the last read of a store's copy that precedes the deletion. Damage that copy just after that read. No process receives
a different input before the deletion, so the validator still deletes. Only a protocol that never prunes avoids this. The resulting state is also
the same as if the copy had failed just after the deletion, which is the risk that `required_archive_count` covers for years.
Since 0.5.0, validators [read a sample back](untrusted-stores.md) before they prune.
