# Pruning stopped while `dalton_archive_lag_blocks` stayed low

**Found by** an independent model tester. Pruning in two phases had introduced it.

**Symptom.** One segment gave a read error. No validator pruned past it, but both stores confirmed the tip, so `DaltonArchiveLagging` could not fire.

**Cause.** The metric used only the confirmed heights, while pruning also depends on the confirmations' ranges.

**Fix.** The validator adds the blocks that are prunable and not pruned, whatever the cause. Confirming 0 after a read error was rejected: it would show only that one cause.

**Cost.** The normal lag includes up to about 30 s more of blocks.

**Test.** The last wait of `a_validator_that_no_archive_reaches_keeps_blocks_that_no_check_covers`. It first accepted a lag with any one kept block,
and now requires the 21 that the validator must keep.
