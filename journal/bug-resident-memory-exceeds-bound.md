# Stalled readers grew a node beyond its documented memory

**Found by** `stalled_readers_of_every_route_stay_within_the_memory_budget`, once, on a host with a load of 200: 773 MiB against 768.

**Wrong guess.** That some buffer was outside the budget, or that evicted connections kept theirs while their thread was starved.
A counting allocator, sampled every 100 ms, showed a live heap of at most 458 MiB with a budget of 384. About 50 MiB of the excess is the fixed size of 4,096 connections.

**Cause.** The rest is the allocator's: each eviction frees buffers of other sizes than the next ones, and freed pages stay resident. A validator with reserved memory never returns them.
In 22 runs a validator grew by 574 to 714 MiB, so the bound of twice the budget was in the tail of the distribution. No run on purpose exceeded it, also with two cores.

| Attempt, two runs each | A validator's growth, MiB | Why not |
| --- | --- | --- |
| Output queued in chunks of 8 KiB | 630, 714 | No gain |
| Chunks of 64 KiB | 675, 741 | No gain |
| No transparent huge pages | 587, 632 | Little gain, and it affects every path |
| A forced purge every 100 ms | 541, 565 | It does nothing with the default `reserved_memory_mib`, so it would mainly help the test |

**Fix.** The budget is 320 MiB. The test keeps its limit of 768 MiB, which the documentation now states. In seven runs at a load of 200 to 300, a validator then grew by 331 to 539 MiB.

**Cost.** Clients that hold between 320 and 384 MiB now lose connections.
