# The sample before pruning missed one damaged block, and refused a valid copy

**Found by** reading: the first was a known issue, and an independent model reviewer suspected the second.

**One damaged block.** If a block was damaged in every store after the archives' last check, each validator drew it with a probability of 8 in about 130. Four validators mostly all missed it, and pruned the last copy.

A full read-back by every validator was rejected by arithmetic: 64 validators would make each archive read and hash 640 MB/s at 40,000 tx/s. But one validator that keeps its copy suffices.
So the validators that publish a prunable range divide the heights by their remainder, and each looks up its partition after its random blocks. That adds one read of each block per archive.

**A partition was cut short** after 128 blocks or 5 s, as after a pause of pruning or at a slow store, and its other blocks were pruned unread. Waiting for the whole partition had been rejected, because a slow store would stop pruning.
A validator now prunes up to the first block that it has not looked up, and continues at once. Fewer than 16 validators use several connections each.

**Cost.** A slow archive lets pruning fall behind. I had computed a limit of 2.4 s per lookup with four validators, but an independent model tester's proxy with 1.5 s already made the retained blocks grow by 3 to 4 a second:
each round spent more time on the random sample and on handshakes than on the partition. The two now run concurrently in small sets, and the partition has 15 s. In one run behind that proxy, 1,130 to 1,230 blocks stayed retained.
`lookups_of_a_partition_at_a_slow_archive_overlap_and_outlast_the_sample` tests both changes, but not the pace, which depends on the host. Larger delays and sets were not run.

**What remains.** Damage after the last read, which no protocol excludes. A faulty validator can skip its partition, and the last read of those blocks is then the archive's own, up to 60 s earlier.
Giving each block to more than `f` stake would shorten only that window, for 22 reads per block with 64 validators, and was not built: `known_issue_an_honest_validator_looks_up_each_block`.

**Another copy.** A header does not show which copy of a repeated transaction has the position, so an archive's source can choose one with other signatures. The validator compared signatures,
failed that block, and asked for it first from then on. It now compares ids.

**Tests.** `the_partitions_hold_each_stored_height_once` and `a_reply_can_have_another_copy_of_the_transaction`. Neither case was run on processes.

`the_partitions_hold_each_pruned_height_after_a_pause_of_pruning` replaces an expected failure. `a_validator_looks_up_each_block_of_a_long_partition_before_it_prunes` runs on a cluster.
