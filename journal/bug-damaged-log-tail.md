# After a power loss, damage to the last synced vote passed as a torn write

**Found** among the documented limits of the storage, and reproduced on directory images: with a stale sync marker and one
flipped bit in the last frame, recovery returned the previous voting state and did not require a rejoin.

**Cause.** Only a later frame or the marker shows that a frame was synced, and the marker is not synced.

| Option | Why not |
| --- | --- |
| Require a rejoin after any invalid tail | A joint power loss can tear every log, and a lost write leaves no invalid tail |
| Sync the marker before the vote leaves | Two syncs in sequence per vote, and it detects without repairing |
| A copy inside the log's file | One truncation or zeroed range takes both |

**Fix.** Each frame is also written to one of two tail files, and both files are synced at the same time. Recovery takes an invalid
last frame from its copy. Applying a record that was never reported durable is safe: it only adds promises, and its batches
were synced before it.

**What remains.** Damage to both the frame and its copy, after a power loss, gives the same bytes as a power loss during their
write. With any number of copies, losing all of them looks like a write that never happened, so no local check can tell.
That holds for damage that restores the old bytes. The expected failure below flips one bit in each copy, which is indistinguishable only if a torn write can leave arbitrary bytes.
An error-correcting code would repair it, and was not tried.
A damaged data log can still lose a prepared block's batches. That changes no vote, and the block's other voters hold them.
In one trial each, three of four validators crashed after their commit votes, with the fourth down. With the batch damaged at one or
two of them, commits resumed. With all three copies damaged, they had not resumed after 12 s. They must not: the
stopped validator may have received their commit votes and certified the block, and no running validator can execute it without the batch.

**Cost.** Twice the writes and syncs of the write-ahead log, a short-lived thread per frame, and 1 MiB of disk.
In three alternating runs of `storage_benchmark --store-count 1 --block-count 50` (`dev` profile, shared host), the median for an
entry with a proposal rose from 1.2 to 1.3 ms to 1.5 to 1.6 ms, and without one from 0.7 to 0.8 ms to 0.9 to 1.0 ms. The worst p99 rose from 2.1 to 4.9 ms.

**Test.** `damage_to_the_last_wal_frame_after_a_power_loss_forgets_no_entry`. The unchanged
`power_loss_during_a_wal_write_recovers_the_old_or_new_entry` tears the copies too.

**Expected to fail**, for what remains: `known_issue_damage_to_the_last_wal_frame_and_its_copy_forgets_an_entry` and
`known_issue_a_damaged_data_log_loses_a_batch_of_a_prepared_block`.
