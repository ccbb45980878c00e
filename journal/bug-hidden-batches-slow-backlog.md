# Hidden batches slow the drain of a backlog (open)

**Found by** chaos seed 730000461 (`recovery`), in the simulator.

**Symptom.** An honest leader inherited a backlog of 3 s and proposed one block per 200 ms. After another short outage, old blocks kept committing, but the first new one took 2.5 s.

**Cause.** The leader prefetches the batches of 16 blocks, from the votes that it has at that time. When a block's turn came, its selection needed a few other hidden batches, which cost a round trip each time.
The Byzantine validators sign their votes again with other batches, and distant honest votes arrive later. By the code, a prefetch request that times out is also repeated only when its block's turn comes.

**Failed attempts.** Each repairs the seed and not the mechanism, so neither was kept. "Before" includes the [fix for silent sources](bug-silent-source-delays-followers.md).

| Attempt | The seed's recovery, before 1.99 s | The same attack with withheld votes |
| --- | --- | --- |
| Restart the prefetch once per 16 blocks if a block needs a batch that was never requested | 0.74 s | A backlog of 4 s drains in 1.66 s instead of 1.32 s (means of 8 seeds) |
| Keep the prefetched votes, and propose them if they are complete and for the same close | 0.55 s | Seeds 1 to 4 of the test recover in 2.8, 1.7, 3.5 and 1.7 s instead of 2.7, 1.8, 4.1 and 1.7 s |

**Partial fix.** While its proposal waits for a batch, the leader repeats the prefetch every 100 ms, from the current votes. That also retries the requests.
Seeds 1 to 8 took 2.4 s on average, 2.1 s with the [one fetcher](one-fetcher.md), and 1.7 to 1.9 s with this too. Prefetching 32 blocks gave 1.8 s. Two of those seeds still exceed 2 s, and five did.

**Later changes.** Seeds 1 to 20 of a later build. Each row includes those above it.

| Change | Seeds over 2 s | Median / maximum, ms |
| --- | --- | --- |
| None | 11 | 2,305 / 4,612 |
| The leader keeps a voter's first list for a reading, so a second list does not invalidate its prefetch | 6 | 1,805 / 3,109 |
| The owner of a missing batch of one live block is asked last for all live blocks | 2 | 1,510 / 2,860 |
| Not kept: the leader prefetches while its pipeline is full | 2 | 1,517 / 2,425 |
| Not kept: a retry does not wait for suspected holders | 2 | 1,517 / 2,425 |

A liar that also changes its reading still replaces its vote, because an honest validator does that after a restart or a clock step. No scenario has that attack.

**Tests.** `hidden-batches-in-backlog.toml`, `a_backlog_with_hidden_batches_drains_in_other_seeds` and `known_issue_hidden_batches_slow_a_backlog_in_some_seeds`.
