# The fault scenarios with 50 ms blocks

The 142 small scenarios that inject a fault and set no interval were simulated once each with `block_interval_ms = 50`. Three were stopped after 120 s on a busy host:
`no-commits-1h` and both `cutoff-attack-busy-clients`. 22 missed an expectation that they meet with 150 ms.

| Cause | Scenarios | Outcome |
| --- | --- | --- |
| A bound states the interval, or counts closes | 12 | No defect |
| A commit gap is up to 141 ms shorter than its minimum | `sealed-backlog`, `stall-10s` | No defect |
| The report took a gap of 150 ms for the start of a backlog | `no-commits-2min`, `stall-10s` | Fixed |
| The fault meets another leader or height, which adds one view | `lossy-leader-link-six-regions`, `restart-during-epoch-end` | No defect |
| The quorum waits for a validator that catches up: 2.0 to 2.7 s | The three `quorum-needs-*` | Open. It has three times the blocks to fetch; not traced |
| Heavy packet loss | `backlog-after-heavy-loss` (p99 2,012 ms), `censorship-with-lossy-voters` | Open |

The last is the serious one. Its p99 is 2.3 to 16.5 s in three of six seeds, while blocks commit, and under 2 s in all six with 150 ms.
Probably the additional votes starve the batches on the lossy links, whose incomplete lists the attacking leader then uses. That was not confirmed.

**A defect at any interval.** In `stall-10s` every leader fails, and each lost its preference for an hour. The cluster later handed over to the worst-placed validator, which added 50 ms to each block.
Validators now forget that distrust once leaders with more than `f` stake have failed in a row.

**A wrong guess.** I first blamed those handovers on the limit of 100 late proposals, and measured it in time instead. Nothing changed, and it was not kept.

## Second run

202 scenarios ran again, and are now the tests `short_blocks::NAME`. Bounds that count closes are tripled in each file's `[short_blocks]` table, and two files name their first leader.

**Censorship.** The guess above was half right. The lossy links carry less than the load at either interval. A voter that falls behind abstains, but in the traced seed one never did:
the leader used its votes, so the blocks held only what it had. A validator whose streams from over `f` stake have stalled now passes one close in six. That block is complete, and the old rule takes over.

| p99 in ms at 20% loss, seeds 1 to 6 | |
| --- | --- |
| Before | 1,261, 1,409, 913, 7,399, 7,902, 1,170 |
| After, with other changes of the fetcher too | 1,286, 2,156, 1,513, 2,044, 1,786, 1,413 |

The usual case got worse, and two seeds still miss 2 s. Owners with at most `f` stake do not trigger the rule, because liars could then make everyone skip closes.
Three smaller scenarios with one starved voter did not reproduce the bug.

**`quorum-needs-lagging-validator`** misses 3,000 blocks. The other `quorum-needs-*` scenarios passed already.

| Change | Recovery, ms |
| --- | --- |
| None | 2,815 |
| A window of 6,000 blocks instead of 2,048 | 2,004 to 2,055 |
| That, and prefetching the batches of uncommitted proposals | 1,656 to 1,705 |

**Open, and marked.** `catch-up-under-flood` pauses for 1.6 s, against a bound of 1. `liars-withhold-time-votes` skips 22 closes instead of 18, because a view times out just before the inquiry ends.
`backlog-after-heavy-loss` and the 4 Mbit/s catch-up fail as they do with 150 ms.
