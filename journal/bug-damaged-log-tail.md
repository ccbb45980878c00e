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

**What remained in 0.4.0.** Damage to both the frame and its copy, after a power loss, gives the same bytes as a power loss during their
write. With any number of copies, losing all of them looks like a write that never happened, so no local check can tell.
That holds for damage that restores the old bytes. Its expected-failure test flipped one bit in each copy, which is indistinguishable only if a torn write can leave arbitrary bytes.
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

That halt now ends with a [chain recovery](chain-recovery.md). Its expected-failure test demanded a rejoin, which would have erased the prepare certificate.

## 0.5.0: the frame first, and then its copy

"No local check can tell" held only because the two writes overlapped. In sequence, a power loss tears at most one.
So an invalid tail file beside a last frame that already has its copy was being written for a later, synced frame.

| Attempt | Result |
| --- | --- |
| That rule alone | Not built. Damage to the obsolete copy alone gives the same bytes, so one fault in an unneeded file would force a rejoin, and halt a chain of fewer than four |
| **With an end marker**, a page after each frame, in the same write | An intact marker shows that no later frame was written. It costs 4 KiB and no sync. A full segment gets none, because its successor is in the other file |
| Exempting old logs by their record version | Wrong guess: 0.3.0 wrote version 2 records and no tail files, so its fixture required a rejoin. The rule now applies if a tail file exists, and those are created after the first marker |

A disk that restores the old bytes of one of the two, while the other is damaged, still equals a torn write or a harmless single fault.

**Strict sequence was a regression.** It doubled every slow entry. `slow-disk-in-quorum` needs three entries in a row, and its commit gap rose from 9.2 to 18.2 s,
against a limit of 15 s. `backlog-after-disk-stall` went from 45 to 90 s, partly because the simulator charged both syncs at the first one's latency.
A first commit halved three scenarios' latencies and doubled the checker's allowance. That hid the cost, and was reverted.

**The order is not needed for safety.** "Both invalid means rejoin" is safe even if the writes overlap. The order only prevents needless rejoins after a power loss.
So the copy now waits for the frame's sync for at most 20 ms. For the overlapping case, each 512-byte sector of a tail file has a checksum: an interrupted write leaves
valid sectors of two copies, and damage leaves an invalid one. A needless rejoin now takes a slow sync, a power loss during it, and a disk that corrupts a sector in flight.
A copy above 512 KiB extends its file, so it always waits. Always overlapping would cost nothing, but would rely on atomic sectors at every power loss.

**Cost.** Three alternating runs of `storage_benchmark`, `dev` profile, on four cores of their own. Compilers shared the disk, so the noise is large.
Medians in ms, and the worst p99:

| Case | 0.4.0 | Now |
| --- | --- | --- |
| One store, with a proposal | 2.4, 2.3, 2.6; 12.6 | 4.3, 2.7, 3.1; 17.8 |
| One store, without | 1.5, 1.3, 1.7; 15.1 | 2.7, 1.7, 2.0; 16.2 |
| 64 stores, with a proposal | 10.4, 10.1, 12.4; 283 | 8.6, 7.6, 9.3; 274 |
| 64 stores, without | 8.4, 8.3, 11.4; 232 | 7.6, 6.6, 7.8; 214 |

One permanent thread replaces the thread per frame.

**Simulator.** An injected sync latency counts once, and again up to 20 ms. The base duration of an entry stays 0.3 to 2.6 ms.
Two chaos scenarios proved sensitive to such shifts. With the base duration doubled, `chaos-seed-9200231` recovered in 3,223 ms. `chaos-seed-170` recovers, 5 s after its disk fault, in
1,718, 1,720, 2,075 and 1,777 ms with a copy delay of 0, 19, 20 and 21 ms. The delay was not tuned to that seed, and neither miss was traced.

**Tests.** `damage_to_the_last_wal_frame_and_its_copy_requires_a_rejoin` tries 9 pairs of damage on 12 entries, and failed before.
`power_loss_during_a_wal_write_recovers_the_old_or_new_entry` tears both writes, forbids a rejoin, and failed without the sector checksums.

## 0.6.0: one write discarded, and the other damaged

Each of the two cases had the bytes of a state that must keep voting:

| Discarded | Damaged | Same bytes as | A rejoin there would |
| --- | --- | --- | --- |
| The copy | The frame | A power loss during the frame's write | Halt the chain after a joint power loss, which can tear every log |
| The frame | The copy | Damage to the obsolete copy alone | Halt a chain of fewer than four after one harmless fault |

That was taken for a proof, but it only showed that each write held too little. Each now has a second part, with no further sync:

| Write | Second part | Effect |
| --- | --- | --- |
| The frame | A duplicate, after the end marker | It replaces an invalid last frame. Applying a record that was never reported durable is safe |
| The copy | A page with its position | It tells damage to the newest copy from damage to the obsolete one, and requires a rejoin |

**Test.** `a_discarded_wal_write_and_a_damaged_page_of_the_other_forget_no_entry` replaces the expected failure, for 12 entries instead of one, and accepts the recovered vote besides a rejoin.

**Cost.** A frame is written twice, and a copy has 4 KiB more: 20 KiB instead of 12 for a vote. Opening scans both files once more. The latency was not measured.

**What remains.** One write is discarded, and all of the other is erased. For the frame, those are the bytes of a torn write: `known_issue_a_discarded_wal_write_and_the_erasure_of_the_other_forget_no_entry`. Only a third sync would move that limit.
