# Hidden batches slow the drain of a backlog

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

## The cause that remained

Every batch of a block has listers with more than `f` stake, so one is honest. The fetcher asked one or two, and doubled that per timeout. In seed 18, each round
of the backlog cost the leader or a follower several timeouts at near liars.

After a timeout, or while commits pause, a batch now goes to listers with more than `f` stake, as far as its copies fit 16 KiB. The pipeline and the prefetch also cover 64 blocks.
Of 40 seeds, 7 exceeded 2 s, with a median of 1,495 ms and a maximum of 3,663. With these changes and the [new deadlines](recovery-deadlines.md) none does, and the maximum is 1,376 ms.
The 64 blocks probably gave most of that: without the redundant requests, five of the seven took at most 1,967 ms, and with them 1,367.
The first version did the same for blocks and for a catch-up. The copies filled the windows, and `quorum-needs-lagging-validator` took 2,004 ms instead of 1,704. A batch over 8 KiB still has only the doubling.

## At a cutoff

In seed 13 of `single-holder-distant-cutoff`, the leader fetched the holder's ids, then the further ids that the holder's report cited, and only then the batches. Its view ended as it proposed.

| Change | Seeds 1 to 18 over 2 s | Median commit gap, ms |
| --- | --- | --- |
| None | 2 | 1,404 in seeds 1 to 40 |
| Everyone requests the ids, and fetches what its resolved lists support | 3 | 1,441 |
| Unresolved lists count too, and a new session repeats the id request | 0 | 964 |

The second row gained nothing, because each liar's list also names a few slots that no honest vote does, and so stays unresolved. Seeds 1 to 40 now take at most 1,397 ms, and took up to 3,225.
`chaos-successive-fetch-timeouts` takes at most 1,696 ms in those seeds, and took up to 2,497.

**Tests.** `a_backlog_with_hidden_batches_drains_in_other_seeds`, `a_cutoff_with_one_distant_holder_commits_in_other_seeds` and `f_silent_holders_cost_small_batches_at_most_one_timeout`.

## With 50 ms blocks

A backlog of 8 s is then almost three pipelines. Each waited one round trip for the leader's fetch, and one for the followers'.

- The leader prefetches while its pipeline is full, and before its view also if old blocks have just committed.
- In a backlog it sends small hidden batches with each proposal, to the followers that have not listed them.

In seeds 1 to 12 the median recovery fell from 1,870 to 1,194 ms and the longest from 2,278 to 1,800, together with the [changed deadlines](bug-hidden-outage-keeps-deadlines.md). Three of those seeds had missed the 2 s.
The first version sent nothing once the uplink had had a queue, which its own burst of proposals caused. The file's seed then took 2,287 ms.
The prefetch first ran for as long as the pipeline was full, which made `no-commits-1h.toml` cost four times the CPU. It now ends 1 s after the last commit or view change.

`chaos-silent-sources.toml` with 50 ms blocks had a gap of 7.1 s in seed 3, which was listed under this bug. The trace shows another cause: the honest validators had no quorum for 4.8 s of it,
and the new view then waited for an injected log sync of 1.5 s. That recovery was within its limit. Its expected-failure test was removed.

**Cost.** In a backlog with hidden or late batches, the leader sends up to twice the bytes of its proposals. A follower can receive a batch twice.

**Test.** `short_blocks::hidden-batches-in-backlog` was an expected failure.
