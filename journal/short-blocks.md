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
