# Before a cutoff, one account's burst delayed others' transfers

**Found by** an independent model tester. The slow start that protects bids on saturated links introduced it.

**Symptom.** On unlimited links, 2,000 transfers sent 1 s before a cutoff took 1.7 s instead of 0.15 s. Another account's transfer at the same
validator took 1.5 s instead of 0.1 s, and so passed the cutoff. After a short congestion that had ended, transfers were held for 2 s.

**Cause.** The send window started at 40 KB/s on any link, and all accounts shared one queue. Transfers were held for as long as the window existed.

**Fix.** Waiting transfers are queued fairly by account, so another account's transfer does not wait behind the burst.

**Still open.** The burst itself waits for slow start, and transfers are held after a congestion has ended.

**Failed attempt, undone.** The transport estimated each link's bandwidth from the acknowledgements of bursts. Slow start could use half of it, and the hold ended once it was over twice the window's rate.
The tester's burst took 289 ms, and the longest latency after the congestion was 593 ms. The window also had to stop growing at that limit, or it held the transfers again in 3 of 80 seeds.

Behind a token bucket, the estimate measured the bucket and not the link. An independent model tester used links of 1 Mbit/s with a bucket of 64 KB and a queue of 1 s.
A burst 800 ms before a cutoff made two to four of another account's seven accepted bids late, in three of three runs. Late bids are worse than delayed transfers, so the estimate was removed.

**Other failed attempts**, in seeds of `saturated-links.toml` that pass. 17 of 20 did before.

| Rule | Of 20 |
| --- | --- |
| Hold and refuse transfers only within 500 ms of a backlog, as the tester proposed | 7 |
| The same within 1 s | 13 |
| Refuse them, but hold none | 4 |

The tester also proposed a minimum rate of the fair share. That was not built: it is far above that scenario's links.

Faster growth was rejected after a model of the window's arithmetic, with a link status every 50 ms and no propagation delay. It was not built:

| Multiple of the recent rate | Time to send 300 KB on a fast link | Longest queue at 1 Mbit/s, behind a token bucket of up to 128 KB |
| --- | --- | --- |
| 1.5, as shipped | 1,250 ms | 242 ms |
| 2 | 750 ms | 348 ms |
| 3 | 450 ms | 615 ms |
| 4 | 350 ms | 800 ms |

The two links look the same until the bucket is empty, and each faster rule then queues more than the safe lead. Avoiding both needs a limit on the bytes in flight that each acknowledgement renews.

**Tests.** `a_burst_of_one_account_does_not_delay_another_in_slow_start` covers the fix.
`transfer-burst-before-cutoff.toml` (1,165 ms) and `repaired-links-before-cutoff.toml` (1,350 ms) expect the failures. No scenario covers the late bids, because the emulated links have no token bucket setting.

**Later.** [One flow controller](flow-control.md) replaced slow start, and both scenarios pass with their own seeds.
With 4 of the seeds 95 to 114, the slowest transfer of `repaired-links-before-cutoff.toml` still takes 1.1 to 1.4 s. The cause is not traced.
`known_issue_briefly_congested_links_delay_transfers_in_some_seeds` expects that.
