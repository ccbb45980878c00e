# The sample before pruning missed one damaged block, and refused a valid copy

**Found by** reading: the first was a known issue, and an independent model reviewer suspected the second.

**One damaged block.** If a block was damaged in every store after the archives' last check, each validator drew it with a probability of 8 in about 130. Four validators mostly all missed it, and pruned the last copy.

A full read-back by every validator was rejected by arithmetic: 64 validators would make each archive read and hash 640 MB/s at 40,000 tx/s. But one validator that keeps its copy suffices.
So the validators that publish a prunable range divide the heights by their remainder, and each looks up its partition after its random blocks. That adds one read of each block per archive.

It remains open for damage after that lookup, which no protocol excludes, for the partition of a faulty validator, and for a partition that exceeds 128 blocks or 5 s, as after a long pause of pruning.
Waiting for the whole partition would let a slow store stop pruning.

**Another copy.** A header does not show which copy of a repeated transaction has the position, so an archive's source can choose one with other signatures. The validator compared signatures,
failed that block, and asked for it first from then on. It now compares ids.

**Tests.** `the_partitions_hold_each_stored_height_once` and `a_reply_can_have_another_copy_of_the_transaction`. Neither case was run on processes.

`known_issue_the_partitions_hold_each_height_after_a_pause_of_pruning` is an expected failure for the large partition.

**Deleting a store.** A full verification of the remaining store before `validator submit` would take the scrub's 30 days at the reference size, and damage after an object's turn would still be unknown. So it was not built.
