# Two limits of the fetch slowed a catch-up that the quorum needed

**Found by** two simulated scenarios. Each figure is one run.

| Scenario | Cause | Fix | Before, after |
| --- | --- | --- | --- |
| `catch-up-under-flood` with 50 ms blocks | 6 MiB in flight over round trips of about 120 ms gave 50 MB/s, and the chain grew by 20 | 4 MiB more while the peers commit | A gap of 1,584 ms, then 338 |
| `quorum-needs-lagging-validator` with 64 validators | Blocks that had arrived and waited for their batches counted against the window of 6 MiB, so 1,000 blocks took a third round trip | Only the missing blocks count, up to 12 MiB in all | A recovery of 2,107 ms, then 1,761 |

A longer lag still takes more round trips. `catch-up-under-flood` with 64 validators ran once, on fa8d5572, in 22 GB. Commits paused for 2,030 ms against its limit of 1,000, without a violation, so it keeps its mark.

**Cost.** A lagging validator holds up to 4 MiB more of batches in flight, and 6 MiB more of blocks.

**Tests.** The first scenario without its mark, and `blocks_that_wait_for_their_batches_do_not_fill_the_window`. The second scenario is too long for CI.
