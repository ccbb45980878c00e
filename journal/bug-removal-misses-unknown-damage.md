# An archive was removed although the other store was damaged

**Found by** reading. It was a documented limit.

**Symptom.** A pruned segment of one store is corrupted, and keeps its size and time. `validator submit` removes the other archive, whose store holds the only intact copy and is deleted next.

**Cause.** The command trusted the remaining archive's status, which shows only the damage that the node has met. Its scrub takes 30 days.

**Fix.** The command streams from the remaining archives the headers of all blocks of which the update leaves only their copies. A node reads and verifies the whole block for each header, so this needs no new request and no credentials of the store.
A failed read also starts the repair, for which the other archive is still registered. The other checks run again afterwards.

**Wrong guess.** A verification had been rejected because it would take the scrub's 30 days. The scrub is paced, and a stream is not.

**Test.** `an_archive_is_removed_only_after_the_other_has_read_each_pruned_block`, on processes.

**Cost.** The removal takes as long as reading a store: 35 days for a year of the reference load at 100 MB/s, and an interrupted command starts again. `--force` skips it, for example after `archive verify` has run in parallel on ranges.

**Not covered.** A store that is deleted without its archive's removal, a dishonest archive, and the removal of a validator that reports nothing, which would otherwise read the whole store for blocks that it has long pruned.
