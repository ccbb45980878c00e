# Full links stopped commits

**Found by** the scenarios with 64 validators: `network-bandwidth-limit` paused commits for 19 s, `overload-links-fivefold` for 21 s and `overload-links-large-packets` for 31 s.
[A burst on links of 1 Mbit/s](bug-burst-on-very-slow-links.md) did the same to seven validators. All figures are simulated, and are single runs unless they name seeds.

## Causes

Counting each validator's bytes per message type and half second showed four. The first guess, that proposals carry every batch id in full, was wrong: [they already name slots](proposal-size.md).

| Cause | Evidence, with 64 validators on 26 Mbit/s (3.25 MB/s) |
| --- | --- |
| A leader's uplink hardly carries the proposals | An empty one has 4.3 KB, or 270 KB for 63 peers. That is 1.8 MB/s, and one fills the queue of 100 ms. Each new leader sent its backlog at once, at 8 to 16 MB/s, and lost its view after 0.5 s. This occurred without any load |
| A leader's downlink takes the time votes on top of the chunks | While commits lag, every vote had its new ids in full: 2.3 MB/s. The leader then lost chunks, and asked all 63 voters for the same ids: 3.4 MB/s |
| Owners kept sending while nothing committed | Receipts miss the chunks that an overflow drops last. Without a sample for 2 s, an owner also forgot the saturation |
| Saturation was found late | A light owner sends no pairs of chunks, so it knew no bottleneck. Its first window of 32 KiB is 2 MB for 63 peers |

## Fix

- **On saturated links, transfers wait while commits lag,** and each such backlog halves the window. The short queue in front of the window then refuses them. The backlog counts as an overload.
  It starts only with a sign of saturation, and a lag that is left after 5 s is tolerated.
- **With 24 validators or more, each measures its links** with pairs of packets. On slow ones a leader sends a proposal to one relay per region and its digest to the others, and paces a backlog.
  Time votes then name slots only, one voter's answer serves for the others, the first window is 8 KiB, and the view timeout has 10 ms more per validator.

`network-bandwidth-limit` with 64 validators, as the parts were added:

| Build | Longest gap, ms | Committed tx/s | p99, s |
| --- | --- | --- | --- |
| Before | 18,500 | 1,488 | 39 |
| Waiting transfers, and relays after an overflow | Over 2,000, with a view change every 0.5 s | | |
| The backlog as an overload, and the longer timeout | 1,913 | 2,594 | 18.3 |
| Shared ids, and relays without backups | 1,067 | 4,242 | 6.8 |
| Probes, and at most 1.2 s of uncommitted proposals | 389 to 458 in four runs | 5,366 to 7,086 | 5.9 to 6.3 |
| A first window of 8 KiB, and slow probes as a bottleneck | 315 | 7,090 | 5.9 |

The last row took 32 validators on 6 Mbit/s from 1.9 to 2.9 s in three seeds to 0.7 s in one. They had paused for 4 s and committed nothing.

At first an overflow of most links counted as saturation at any packet size. With 64 validators and one seed, that raised the p99 of `network-uplink-limit` from 2.5 to 4.9 s. It now counts only with packets of over 1,500 bytes.

The other two scenarios with 64 validators, on 20 Mbit/s:

| Scenario | Longest gap, before and after | Still open |
| --- | --- | --- |
| `overload-links-fivefold` | 21 s; 0.6 to 0.7 s in three intermediate builds | 2 to 4 validators are unconfirmed at the cutoff, and 270 to 964 transfers are refused after the overload. Both are marked |
| `overload-links-large-packets` | 31 s; 1.3 s, or 3.8 s if an overflow of most links does not count as saturation | MTU discovery sends 63 packets of up to 16 KB at once, and one wait outside the measured period exceeds 2 s. Almost nothing is certified during the overload, which is an expected failure. Not tried: dropping those packets on a link that overflows |

## Dropped

| Attempt | Why |
| --- | --- |
| A leader learns from its own overflow only | Every new leader failed once, so an idle cluster on 20 Mbit/s changed views for 4.5 s |
| Taking the previous leader's word that the links are slow | By reasoning: one liar could slow its honest successor on fast links |
| The leader's path also limits each owner's window | Not needed with shared ids, and a leader could have held back repeated bids |
| Later inquiries and signature requests in an overload; one batch per two closes | No gain once ids were shared |
| A copy is requested after 200 ms | Slow relays were excluded in turn, until the leader sent every copy itself |
| A backlog keeps the links saturated for as long as commits lag | By reading: after one saturation, slow disks or a leader that delays every block could have stopped all transfers for good |
| Probes as large as the packets | With packets of 16,000 bytes two small ones share a packet, so the links seem fast. Large ones did not find them slow either, while MTU discovery overflowed them |
| Small chunks behind any bottleneck | In packets of 16,000 bytes they arrive together and hide the bottleneck. Four validators' goodput fell from 3,800 to 2,000 tx/s |

## Cost

- With 24 validators or more, each sends 4 KB per peer at its start, and then 4 KB/s. Fewer send nothing new.
- On slow links a proposal takes one more hop within a region, and a backlog drains at three times real time at most. A relay that fails delays its group by 600 ms and a round trip, and is then not used for 10 s.
  With 64 validators, a leader that runs but does not commit is replaced 640 ms later.
- Transfers that were accepted before a backlog wait for its end. After the burst on 1 Mbit/s few of them commit before they expire, and the longest gap is 0.6 to 2.0 s in nine seeds.
- While the load exceeds the links, a leader that delays commits also holds back transfers, for up to 5 s at a time.
- The peer protocol has two more kinds of message.

## Tests

The three of `link_overload.rs`, and `resized::network-bandwidth-limit`, which no longer tolerates a pause, a view change or an uncertified transaction. Its 10,000 tx/s exceed what the links carry beside the votes, so its goodput and latency stay marked.
Before the fix, the run of 32 validators with failed relays paused commits for 21 s.
