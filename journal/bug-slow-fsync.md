# A sync slower than the block interval made commits fall ever further behind

**Found by** an independent model tester. With syncs of 170 to 450 ms, commits paused for 5 to 13 s.

**Cause.** Every entry with proposals ended the log writer's group, even if its data sync had long completed. So the log needed
one sync per block, and the first commit vote of a backlog waited for 32 of them.

**Fix.** The writer waits for the first entry's data sync, takes the entries that have been queued since, and writes all whose
batches are durable in one frame.

**Result.** The tester's run of four processes at 20 transfers/s, once each, with a build of the `dev` profile on a shared host:

| Sync | Longest commit gap, as reported for 0.3.0 | Now | Age of the last block after 30 s, 0.3.0 | Now |
| --- | --- | --- | --- | --- |
| 250 ms | 7.9 to 11.0 s | 0.7 s | 17 to 25 s | 1.7 s |
| 450 ms | 13.2 s | 1.7 s | 24 s | 2.8 s |

**Test.** `queued_entries_whose_batches_are_durable_share_one_sync`.
