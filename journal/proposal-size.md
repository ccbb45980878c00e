# Proposals under a flood or a burst of bids

## Problem

Two runs on 64 four-core machines failed that had passed in the simulator or on small clusters.

- 21 liars each sent 20 batches of 17 KB per block. Commits stopped, and the logs showed one leader after another as unreachable.
- The load rose from 40,000 to 200,000 tx/s for 3 s before a cutoff, a tenth of it bids. The mean time from a close to the proposal was 802 ms,
  and 81 timely bids were missed.

Both multiply the number of batches. A time vote lists every uncommitted batch at 46 bytes each, and in a backlog that is up to 13 blocks' worth. With
2,700 ids a proposal is 124 KB, and 8 MB for 63 peers, from a machine that sends 75 to 140 MB/s.

## Changes

| Change | Reason |
| --- | --- |
| A dictionary travels as a bitmap over the link's previous one, plus the new ids | Up to 13 times fewer bytes in a backlog. It is a link encoding, so no signed format changes. |
| The bid window starts at the longest round trip | About 25 batches per owner before a cutoff instead of 60 |
| Queued time votes share one attempt to propose, and a future block is derived once for prefetching | The busiest protocol thread used 0.7 cores. I estimated an attempt at 10 ms with such lists, and there was one per vote and 16 per block for prefetching. |

Stream compression was the alternative to the bitmap. It would cost the leader one compression per peer, and was not built.

## Results

One run each, on two sets of 4-core machines.

| Case | Before | First two changes | All three |
| --- | --- | --- | --- |
| Burst: close to proposal, ms | 802 | 543 | 530 |
| Burst: p99, ms | 4,475 | 3,335 | 3,747 |
| Burst: missed bids | 81 | 296 | 145 |
| Burst to 120,000 tx/s | | | p99 769 ms, no bid missed |
| Flood of 20 batches per liar | No commits | No commits | Not run |
| Flood of 5 batches per liar | | | p99 626 ms |
| Reference load, p50 / p99, ms | 481 / 610 | 479 / 602 | |

So the diagnosis was incomplete, and neither failure was fixed by these changes. I had guessed the leader; a fourth burst (584 missed bids) showed stalls
of 0.35 to 1.2 s on many validators. Sampling their protocol threads gave the cause: in such a second one took 50 page faults and 0.3 to 0.45 s of system time, about 7 ms
per 2 MB page, because these VMs get memory from their host on first touch. The backlog then needs more memory still. After a warm-up to the same rate, the burst missed
no bid, had a p99 of 921 ms and changed no view. Touching a reserve before each cutoff would hide that on such machines, at the price of the memory target; it is not built.

The large flood needs 143 MB/s from each liar, more than its machine sends, so honest validators receive different subsets late. The leader must
then fetch before each proposal, and the voters after it. The simulator's links have no shared bottleneck, which is why it passed there. A sound remedy is a
[committed limit per owner](resource-attacks.md#full-quotas). A new leader also still receives every retained vote's ids in full.

## Naming batches by slot

Four batch ends per close make 256 new ids per block. As a difference, a proposal would be about 20 KB, and it needs ordered delivery.

| Option | Outcome |
| --- | --- |
| Sign only slots | Rejected, as for [cutoff votes](cutoff-certificate.md): an owner could fill a listed slot later |
| Slots, and a round trip whenever an id is unknown | Rejected by reasoning: hidden batches would add it to every vote |
| Slots, and full ids for owners that caused a request | Chosen. With DEFLATE over one column of voters per id, 43 votes of 768 ids take under 3.9 KB instead of over 40. The signatures are 2.75 KB of that. |

It took five corrections. The simulator charges nothing for computation, so only the first showed there. Machine figures are single runs on 64 four-core VMs, with other changes in between.

| Symptom | Cause | Change |
| --- | --- | --- |
| 61 and 90 requests in two chaos seeds, and leaders timed out | Each new leader had to ask each voter again | An owner seen hiding is sent in full on all links: 4 and 3 requests |
| The proposal stage took 141 ms, against 116 in 0.2.0 | Ids that awaited a grouped signature check were invisible to the lookup. A requested message was dropped, and each flagged link had its own encoding. | 135 ms. The leader's region explains 7 of the other 19. |
| Flooders' bursts: p99 18.5 s | Inferred from logs: after a view change all ids went in full, 30 MB or more per new leader | Only small messages do; one batch end per close in a backlog: 2.7 s |
| The leader's thread fell 2 to 7 s behind at a cutoff | It encoded the proposal again for each request, retried waiting messages at every event, and repeated its selection for every vote. Page faults added to it. | Answers carry only ids; retries and attempts are paced. With a change to the memory reserve, the burst's p99 fell from 3,589 to 924 ms, that of flooders' bursts from 2,715 to 1,110, and that of hidden batches from 927 to 771. |
| A review: 9 KB could cost 10 ms | Expansion was not metered | A budget of lookups per link |

The lesson is that the leader's cost is voters times ids, 300,000 per close near a cutoff, and that small messages only removed the network's share of it.
