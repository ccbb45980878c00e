# Capacity for a cutoff's peak (open)

## Problem

`scenarios/machines/cutoff-peak.toml` offers 50 MB/s for 5 s, and 30,000 sealed bids in three copies. The default capacity is 25 MB/s, with 30 MB of bid overdrafts.
Whatever honest validators get beyond that, `f` stake gets too.

## Method

Simulated on 16 validators with the full load, one seed per cell, and five flooders. The files are those of `scenarios/machines/`, resized: `cutoff-peak`,
`flooding-batches` (steady) and `flooding-bursts`. "Both" is the peak with flooders that spend their buckets in its last 1.5 s.
The validators still had the local throttles of 0.4.0, except for the lower refill in the 2 s before a cutoff. The simulator charges only for verification, so real floods cost more.

## Options

Times are in milliseconds. A time under "Design" is of the owner's stake share.

| Design | Peak: missed bids, worst second's p99 | Steady flood: p99 | Bursts: p99, missed bids | Both: missed bids |
| --- | --- | --- | --- | --- |
| 25 MB/s, overdraft 1.2 s | 89, 12,822 | 542 | 546, 0 | 457 |
| Only an overdraft of 1.8 s, with all throttles | 0, 13,746 | | 551, 0 | 0 |
| A refill of 64 MB/s | 0, 3,063 | 1,416 | 3,778, 0 | 0 |
| A bucket that is 150 MB deeper | 1,026, 6,559 | 542 | 2,557, 0 | |
| A reserve up to 3 times the share, overdraft 1.2 s | 652, 2,016 | | 830, 0 | |
| The same, overdraft 3.6 s | 0, 2,104 | 642 | 4,830, 161 | 0 |
| **A reserve up to 2.5 times, overdraft 1.8 s** | 0, 3,681 | | 980, 0 | 0 |

- A higher refill also serves a flood that never ends. A deep bucket does not, but flooders spend it at once.
- A *reserve* is a second bucket of 10 s, which saves what its owner leaves unused. Its balance, spread over 1 s, is added to the first bucket's refill up to a limit.
  So it bounds both the duration and the rate of a flood.
- I expected more room for transfers to save the bids. It lost more of them. Only a larger overdraft saves them, and a much larger one loses accepted bids to flooders.
- No design brings the worst second to 1 s, not even the refill that exceeds the load. I did not isolate which local throttle remains.

The last row is the best. With all throttles, it missed no bid of `cutoff-peak` on 64 validators either: the safe lead was 125 ms, the bids' p99 624 and the worst second's 5,122.

## The minimum charge

A batch id has no transaction count, so the block rule cannot charge for one. A surcharge on the bucket after execution would use up the overdraft that accepted bids rely on.
So execution charges the reserve at least 250 bytes per transaction, and its debt lowers the refill. In a unit test, transactions of 200 bytes get 80% of the share.

## An upgraded chain

The reserve is part of the committed budgets, starts full after the first block of rules version 4, and is a multiple of `burst_bytes_per_s`. So earlier blocks replay unchanged,
and every chain gets it without an update. A higher default would reach only chains without an explicit capacity, and would need two defaults for replay.
For about 7 s, `f` flooders then get 0.8 times the burst capacity instead of a third, which the upgrade notes must say.

## Why it is not in the product

"Give each owner a reserve for a cutoff's peak" has the last row with its unit tests, and the next commit reverts it. It breaks two of 203 test scenarios:

| Scenario | Commit gap, ms | Cause | Next step |
| --- | --- | --- | --- |
| `flooding-bursts` | 1,844 instead of 265 | The overdraft alone gives 1,672. The flooders send eight times their share | Trace the gap. Then the overdraft can land by itself, which stops the missed bids |
| `catch-up-under-flood` | 14,272, with a limit of 1,000 | The charge alone gives 14,371, and the rest without it 1,665. `predict_missing_batches` applies blocks by their ids, so it probably requests excess batches that nobody stored | Put the count into the batch id, or fetch a block with its list of batches |

## Cheaper copies of a bid

Neither was built. These are estimates.

- A cache of verified bids saves little while each validator verifies a third of the batches: at most 20,000 signatures, or 0.1 CPU seconds, per peak.
- A bid that has arrived in a regular slot still needs its second flush. Only bid slots may overdraw, so a leader that omits earlier batches could otherwise strand it behind transfers.
