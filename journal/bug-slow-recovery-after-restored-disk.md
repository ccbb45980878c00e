# Recovery took over 2 s after a joint restart with a restored disk

**Found by** [the independent check](independent-check.md): 2.1 and 2.6 s after `restore_disk:all`, with 2% loss and round trips of 80 ms. The cause was never isolated.

It no longer shows, and we do not know which change removed it:

| Run | Restarts | Recovery |
| --- | --- | --- |
| The independent check on real processes, with the same links and its faults limited to this one | 8 | All within 2 s |
| `joint-restart-with-restored-disk-uneven-stake.toml`, which has that check's stakes and round trips, seeds 1 to 12 | 36 | At most 0.5 s |
| `joint-restart-with-restored-disk.toml`, seeds 1 to 12 | 36 | At most 0.8 s |

That check passed 40 verdicts and failed two, both for 2.9 s without a commit at the start that follows its initial long outage. The host was saturated. That delay is not diagnosed.

**Tests.** The two scenarios.
