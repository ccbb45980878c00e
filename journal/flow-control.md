# One flow controller

## Problem

An owner had a send window with slow start, a backlog detector, a delivery monitor and a rate limiter, above the transport's own control. Each took
delay for saturation, and the load for the link's rate. On unlimited links, a pause of 750 ms cost 2,600 timely bids, and 100 ms of jitter refused most transfers.
This replaces [delivery-admission.md](delivery-admission.md). The law of [overload-control.md](overload-control.md) stays, as a cap on the one pacer.

All figures are simulated unless they say otherwise. A range covers two to four seeds.

## Versions

| Version | `congested-links` p99, s | `overload-network` goodput, tx/s, and p99, s | Other |
| --- | --- | --- | --- |
| 0.4.0's throttles | 3.6-4.8 | 5,600-5,700; 1.3-1.5 | |
| A window clocked by a majority's receipts, which shrinks on loss behind a delay | 4.5-6.7 | 2,900-4,700; 9-17 | No bid missed after the pause, from here on |
| Clocked by a quorum once saturated | 5.2-8.0 | 3,900-5,700; 5-10 | |
| Paced, from 8 KiB | 3.1-3.9 | 1,300-4,500; 5-12 | `network-bandwidth-limit` rose from 0.6 to 5 s |
| One-way delay, regulated without loss | 1.2 | 3,500-4,600; 10-23 | Jitter cut an owner from 1 MB/s to 0.1 |
| The bottleneck's rate from the spacing of chunks | 1.0 | 5,900-6,000; 0.9 | No packet lost in either |
| A queue of 100 ms instead of 250, and 92% of the bottleneck instead of 85% | 1.0 | 6,600; 0.76 | |

- **Waiting for loss failed.** The plan was that only loss or unsent bytes show saturation. But one overflow leaves batches incomplete, peers fetch them whole, and those fetches fill the links for seconds.
- **Round trips failed.** They include the reverse queue, so one owner starved while its peers filled the other direction.
- **Learning the jitter as a noise floor failed.** Its variation alone kept the controller in saturation. The spacing of chunks separates the cases: a bottleneck spreads every burst, and jitter bunches some.
  Behind a token bucket the estimate is too high, as [an earlier attempt](bug-burst-delays-transfers-before-cutoff.md) found. Here it is only a cap, and loss is the fallback.
- **The transport had the same defect.** Under jitter it shrank its datagram window to the bytes in flight, was then limited by it, and shrank it again. That now needs a loss in the last 30 s.
  Alone, requiring a loss took p99 at 20,000 tx/s from 13-60 s to 1.7-1.8 s.
- **A smooth load shows no bottleneck.** Without pairs of chunks, 674 to 956 accepted bids were late in `bids-exceed-links`. With them, 0 to 174, and 0 in four seeds of six; 3 to 12 before.
- **A fair queue starves busy accounts** when it is always full. On processes, `overload.toml` had a p99 of 3.1 and 3.4 s against 1.6 s before. With a short queue in order of arrival, it had 1.6 s.
  Goodput was then 9,300 and 10,600 tx/s, with one view change, against 11,000 to 14,000 before. Those were development builds on a busy host, and the difference is not resolved.
- **Reserving 25% of a bottleneck for a lagging peer was removed.** It ended the pause of `catch-up-spare-bandwidth-4-mbit` in four seeds of six, but raised the p99 of `catch-up-spare-bandwidth` from 0.4 s to 19-26 s.
- **`network-uplink-limit` failed in up to 3 seeds of 14.** Fewer receipts and a higher minimum rate did not help. Refusing transfers before a cutoff while a bottleneck has a queue did: 0 of 14, as before.

## A catch-up that the quorum needs

The controller raised the median commit gap of `catch-up-spare-bandwidth-4-mbit` above its bound of 3 s. The first guess, that chunks starve the fetch, was wrong:
a lagging peer gets no chunks, and it fetches about 9 blocks per second, which fills its three links. The chain grows by 6.7.

- When the quorum needed the peer, it was 9 to 18 blocks behind in three traced seeds. Its lag had grown for 3 to 5 s after the restart. In one trace its first fetch began 0.8 s after it connected,
  and in two the distant source was slow for 6 s. The slow growth of the `Bulk` window after an overflow is the suspect. **This is open.**
- With the scenario's own seed, 0.4.0 was 11 blocks behind, but fetched them in 1 s with few requests. Its clients had resent 8,500 times against 3,500, so its throttles had probably emptied those blocks.
- Owners kept sending into the pause. Transfers stopped only after 300 ms without a commit, and resumed whenever the fetch's queue emptied. The peer then had to fetch those batches too.

Behind a bottleneck, transfers now wait from when the quorum needs a peer that reports a catch-up until commits resume. They could not commit earlier anyway.
Unlike a fetch's queue, that report excludes a repair of history. Byzantine peers gain nothing by it, since peers that the quorum needs can also withhold their votes.

| Seeds 2 to 13 | Commit gap, s | Its median, s | p99, s |
| --- | --- | --- | --- |
| Before | 2.3-5.3 | 3.4 | 3.0-6.2 |
| After | 1.8-4.5 | 2.4 | 4.4-6.4 |

## Costs and limits

- A step from no load takes a round trip per factor of three or four, from 32 KiB. With 100 ms of jitter, a step to 1 MB/s filled the bucket, and some transfers were refused after 1.2 s.
- `catch-up-spare-bandwidth-4-mbit` pauses commits for 1.8 to 4.5 s, and did for 1.4 to 1.6 s. Its p99 was 7 to 9 s, and is 4.4 to 6.4 s.
- `saturated-links` leaves a validator unconfirmed in 5 seeds of 14, and 4 before. Its p99 fell from 3.8-4.5 s to 1.4-1.8 s.
- `overload-network` still misses its 7,200 tx/s.
- [Very slow links](bug-burst-on-very-slow-links.md) still collapse. Their busiest validator uses 96% of its 1 Mbit/s with almost no load, and the loss continues while no chunk is sent. So that is the transport's to fix.
- The local token bucket stays, because it mirrors the block rule. So does the configured egress limit.
- Not measured: 64 validators, separate machines, buffers of over 100 ms, and jitter together with loss.
