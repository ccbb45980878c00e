# Before a cutoff, one account's burst delayed others' transfers

**Found by** an independent model tester. The slow start that protects bids on saturated links introduced it.

**Symptom.** On unlimited links, 2,000 transfers sent 1 s before a cutoff took 1.7 s instead of 0.15 s. Another account's transfer at the same
validator took 1.5 s instead of 0.1 s, and so passed the cutoff. After a short congestion that had ended, transfers were held for 2 s.

**Cause.** The send window started at 40 KB/s on any link, and all accounts shared one queue. Transfers were held for as long as the window existed.

**Fix.** Waiting transfers are queued fairly by account. The transport measures a lower bound on each link's bandwidth from the acknowledgements of bursts.
Slow start may use half of it, and the hold ends once it is over twice the window's rate. In the tester's script the burst now takes 289 ms and the other account's transfer 100 ms.
After the congestion the longest latency is 593 ms.

**Failed attempts**, in seeds of `saturated-links.toml` that pass. 17 of 20 did before.

| Rule | Of 20 |
| --- | --- |
| Hold and refuse transfers only within 500 ms of a backlog, as the tester proposed | 7 |
| The same within 1 s | 13 |
| Refuse them, but hold none | 4 |

The tester also proposed a minimum rate of the fair share. That was not built: it is far above that scenario's links.

**Cost.** A burst still waits for about three round trips. A shaper's burst allowance can feign a fast link, which slow start then overloads.
Congestion still causes refusals for 3 s, as it did in 0.3.0. A load of a few kilobytes per 50 ms cannot show that its links are repaired, and is still held.

**Tests.** `transfer-burst-before-cutoff.toml` (1,141 ms before, 276 after), `repaired-links-before-cutoff.toml` (1,363 and 686), and
`a_burst_of_one_account_does_not_delay_another_in_slow_start`.
