# Capacity for a cutoff's peak

## Problem

`scenarios/machines/cutoff-peak.toml` offers 50 MB/s for 5 s, and 30,000 sealed bids in three copies. The default capacity was 25 MB/s, with 30 MB of bid overdrafts.
Whatever honest validators get beyond that, `f` stake gets too.

## First attempt

Simulated on 16 validators with the full load, one seed per cell, and five flooders. The files are those of `scenarios/machines/`, resized: `cutoff-peak`,
`flooding-batches` (steady) and `flooding-bursts`. "Both" is the peak with flooders that spend their buckets in its last 1.5 s.
The validators still had the local throttles of 0.4.0, except for the lower refill in the 2 s before a cutoff. The simulator charges only for verification, so real floods cost more.

Times are in milliseconds. A time under "Design" is of the owner's stake share.

| Design | Peak: missed bids, worst second's p99 | Steady flood: p99 | Bursts: p99, missed bids | Both: missed bids |
| --- | --- | --- | --- | --- |
| 25 MB/s, overdraft 1.2 s | 89, 12,822 | 542 | 546, 0 | 457 |
| Only an overdraft of 1.8 s, with all throttles | 0, 13,746 | | 551, 0 | 0 |
| A refill of 64 MB/s | 0, 3,063 | 1,416 | 3,778, 0 | 0 |
| A bucket that is 150 MB deeper | 1,026, 6,559 | 542 | 2,557, 0 | |
| A reserve up to 3 times the share, overdraft 1.2 s | 652, 2,016 | | 830, 0 | |
| The same, overdraft 3.6 s | 0, 2,104 | 642 | 4,830, 161 | 0 |
| A reserve up to 2.5 times, overdraft 1.8 s | 0, 3,681 | | 980, 0 | 0 |

- A higher refill also serves a flood that never ends. A deep bucket does not, but flooders spend it at once.
- A *reserve* is a second bucket of 10 s, which saves what its owner leaves unused. Its balance, spread over 1 s, is added to the first bucket's refill up to a limit.
  So it bounds both the duration and the rate of a flood.
- I expected more room for transfers to save the bids. It lost more of them. Only a larger overdraft saves them, and a much larger one loses accepted bids to flooders.
- No design brings the worst second to 1 s, not even the refill that exceeds the load. I did not isolate which local throttle remains.

"Give each owner a reserve for a cutoff's peak" has the last row, and the next commit reverts it. It raised the commit gap of `flooding-bursts` from 265 to 1,844 ms.
Its minimum charge per transaction came from execution, and gave `catch-up-under-flood` a gap of 14 s, probably because catch-up predicts blocks from batch ids alone.

## Second attempt

Simulated with the [flow controller](flow-control.md), one seed per row. Sizes are totals over all owners. The deep bucket was not measured again.

| Refill, MB/s; bucket and overdraft, MB | Validators | Missed bids | Bids' p99 | Worst second's p99 |
| --- | --- | --- | --- | --- |
| 64; 32, 77 | 16 | 0 | 571 | 2,771 |
| The same, with a sustained capacity of 64 | 64 | 0 | 577 | 3,512 |
| 80; 32, 48 | 16; 64 | 0; 1 | 587; 607 | 1,986; 2,931 |
| 96; 28, 48 | 16 | 0 | 610 | 1,856 |
| 200; 100, 240 | 16 | 0 | 698 | 699 |
| 72; 36, 48. A second bucket for bid slots, with a refill of its own | 16; 64 | 0; 1 | 704; 681 | 734; 680 |
| 72; 36, 60. A fifth of the one refill repays the bids. New client rules | 64 | 0 | 702 | 702 |
| **The same with an overdraft of 86. A debt beyond 800 ms of refill gets the whole refill** | 64 | 0 | 688 | 685 |

- **The bids emptied the transfers' bucket.** I had suspected the window's growth. But nearly all refusals began when the bid slots opened. Three copies of the bids are 34 MB, and their repetition about 14 more.
  Refusals for 0.6 s cost the clients 1.5 s, because of their resend budget.
- **A refill of its own for bid slots added to the capacity.** With a cutoff every 2.6 s, `catch-up-under-flood` had a gap of 2,365 ms. It passes with the shared refill.
  With only a fifth of it, `transfers-slow-repayment-of-bids` had 188 to 297 refused timely bids, so a high debt now gets all of it.
- **One region gets 5/18 of all copies,** because it is the nearest to three others. With 48 MB it was full 345 ms before the cutoff, and retries went through its validators one by one.
  That was the one missed bid, and 207 with 21 flooders. The larger overdraft and the two [client rules](../docs/routing.md#resending) were measured only together.
  With 60 MB, `cutoff-peak-flood` still missed 95 bids on 64 validators, though none on 16, and a frozen region cost one. With 86 MB neither costs one.
- Queueing transfers behind the bids was not built. At a gateway's first endpoint they would wait for over 1 s, by arithmetic.
- The bids' p99 now follows verification: the last second needs about 350,000 signatures per second, which is all that two simulated workers do.
  The node verifies only the first copy of a bid, but the simulator charges for each.

## Why a flood raises the latency

The p99 at the reference load, on 16 validators unless stated:

| Refill; bucket, overdraft | Steady | `flooding-bursts` | `flooding-saved-buckets` |
| --- | --- | --- | --- |
| 64; 32, 77 | 530 | 2,153 | |
| 80; 32, 48 | | 1,297 | |
| 72; 36, 48 in a second bucket, with paced verification | 582, with cutoffs | 869; 697 on 64 | 678 |
| 72; 36, 60, with paced verification | | 776 on 64 | 707 |
| **72; 36, 86, with paced verification** | | 546 on 64 | 864 on 64 |

- **A steady flood costs nothing while the sustained capacity stays at 20 MB/s.** The 1,416 ms of the first attempt did not recur. A higher sustained capacity would give flooders all that others leave.
- **A burst is verification on the critical path.** Peers verified batches that no block could hold, and queued honest batches behind them. The wait then exceeded 200 ms, which limited admission,
  and the refusals took the p99 of a quarter second from 900 to 1,900 ms.
- So a peer now verifies ahead only what a local copy of the owner's buckets covers, and a large batch only while its queue is short. The two were measured only together.

**The repayment of a high debt.** With only a fifth of the refill, transfers at the capacity kept the overdraft exhausted across frequent cutoffs: `transfers-slow-repayment-of-bids` failed 8 of 8 seeds.
It fails 0 of 8 with the whole refill for a debt beyond 800 ms. That scenario's overdraft did not change, so this is the rule's gain alone. The threshold is about the former overdraft,
so that a single peak seldom reaches it. No other value was tried.

## Open

[The manual](../docs/capacity.md#at-a-cutoffs-peak) has the runs on 64 validators. On 16, with 86 MB, the pause and the frozen region cost no bid.

- `flooding-saved-buckets` exceeds its bound of 750 ms. 21 overdrafts are 28 MB in one block, or about 430 ms of verification. A smaller overdraft loses bids, so the next step is the minimum charge.
- The 546 ms of `flooding-bursts` is probably no gain. Its flooders send twice their limits, so peers discard their largest batches.

## Not built

- **A minimum charge per transaction.** It needs a count in the batch id, which archives, clients and the independent checker decode. The floods above use transfers without a memo, so they include its absence.
- **No second flush of a bid.** Only bid slots may overdraw, so a leader that omits earlier batches could strand the bid behind transfers.

## An upgraded chain

The default follows a block's rules version, so earlier blocks replay with 25 MB/s and one bucket. An explicit capacity stays.

## `refused_timely_bid_count`

It read 0 beside missed bids. It required a refusal by every honest recipient, and a retry that a new validator accepted after the cutoff ended that. Only an acceptance by the safe lead does now.
