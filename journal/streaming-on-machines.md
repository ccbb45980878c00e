# Streaming and QUIC on separate machines

## Problem

The simulator put the new transport at the floor: 419 / 546 ms. It charges almost nothing for CPU time. The first run on 64 four-core machines was
slower than 0.2.0, and three cases collapsed. Figures are p50 / p99 in ms, one run each, MTU 1,500. Runs differ by about 15 ms, partly by the leader's region.

## What the simulator missed

| Case | First result | Cause | After |
| --- | --- | --- | --- |
| Six entries | 628 / 916 | One refusal diverted all of a client's load, to distant validators. Relays were never used. | 470 / 603 |
| 120,000 tx/s | Collapse: 46 MB/s sent for 30 offered, 2.2 million resends | Relaying among equally heavy owners, repair of queued chunks, unbounded hedges. These were fixed together. Without relays the old code gave 600 / 826. | 536 / 668 |
| Flood at cutoffs | 13,985 / 18,517 | Fetches that multiplied, and full ids to each new leader | 892 / 2,715, then 552 / 1,110 |
| Leader frozen for 4 s | It never caught up | Each timeout doubled the sources of one fetch | Gap 539, slowest 1,110 |
| 200,000 tx/s before a cutoff | 608 / 3,589, gap 2.1 s | The leader's thread: 0.6 s of page faults after the memory reserve was cut, 0.4 s of id lookups, repeated sorts | 529 / 924 |

## Each step by itself

| Step | No loss | 1% loss |
| --- | --- | --- |
| Baseline 18513b4, CUBIC, with attestations | 490 / 616 | |
| 0.2.0 on TCP | 477 / 600 (CUBIC) | 742 / 910 (BBR) |
| QUIC, whole batches | 484 / 615 | 715 / 941 |
| Chunks, repaired by the owner only | | 913 / 1,951 |
| Chunks with near repair, one packet per send | 499 / 628; 516 / 645 | |
| Real-time vote threads, data off a loop device | 483 / 607 | |
| Instead: a 100 µs scheduler slice | 485 / 614 | |
| Instead: verification at idle priority | 502 / 640 | |
| Eight chunks per send: the host fell from 1.84 to 1.60 cores | 475 / 612 | 507 / 641 |
| 32 chunks per send and two batch ends, not kept | 480 / 607 | |
| Relays for all owners: 3.1 instead of 10 MB/s between regions, off by default | 476 / 600 | |
| Six entries without relays: an owner sends 122 MB/s instead of 35 | 485 / 633 | |

The three QUIC runs with loss share one build, which had real-time threads and chunk bursts. Streaming over the TCP mesh was not measured: QUIC was ready first.

I expected streaming to gain without loss, as it does in the probe. It gained nothing there, and cost 0.3 cores together with QUIC. Near repair is the gain under loss.
I first blamed the slow proposal stage on a leader in us-west, but one in us-east was no faster. The network and protocol threads each waited 0.1 s per second for a core.

## Method

Uneven load has a gentler ramp than at first, because a steep one made the clients spread and the run then measured even load. One machine whose host withheld 2.3 cores was replaced before the
final runs, and four that were lost. Runs that a lost machine interrupted have no result, so the alternating pairs are not all consecutive.
Mysticeti's latency histogram got finer buckets, and nothing else in it changed.

## Release 0.2.0 with an MTU of 60,000

These figures were not repeated on the new transport.

### Against the targets

The figures from here on were measured with release 0.2.0. More than 100,000 tx/s now needs a higher [capacity](../docs/capacity.md) than the default.

| Measure | Target | Result | Met |
| --- | --- | --- | --- |
| p50 / p99 on 2-core machines | 420 / 560 ms | 486 / 621, 506 / 677 and 503 / 684 ms | No |
| The baseline commit 18513b4, alternately with those | | 528 / 699, 529 / 751 and 535 / 769 ms, at 0.43 cores | |
| p50 / p99 on 4-core machines | | 479 / 602 and 481 / 610 ms | No |
| On one host | | 507 / 699 ms; 543 / 782 ms beside other work | No |
| In the simulator | | 403 / 537 ms | |
| p99 with 21 validators down | 800 ms | 977 ms on 2-core machines, 842 ms on one host | No |
| p99 with 21 liars that send selectively | 1,000 ms | 720 ms on 2-core machines | Yes |
| Longest commit gap when the leader is killed | 1,000 ms | 493 and 635 ms on one host | Yes |
| CPU per validator | 0.3 cores | 0.44 to 0.49, or 0.35 with attestations | No |
| Sustained rate on 4-core machines, p99 under 1 s | 200,000 tx/s | 200,000 tx/s at a p99 of 802 ms | Yes |
| Overload at twice the ceiling | Throughput within 10%, interval held, excess refused | See [below](#latency-against-load). The mean interval stayed 150 ms, but views changed. | At 1.7 times; 16% less at 2.1 |
| Memory with 1,000,000 accounts | 512 MB, flat | 260 to 297 MB over 30 minutes, with 4 validators at 20,000 tx/s. With the default [`reserved_memory_mib`](../docs/node.md), 553 MB at the reference load. | Only without that reserve |
| 10,000 connections to one validator, 1,000 stalled | p99 within 10% | 609 ms against 610 ms on 4-core machines | Yes |

### Latency budget

The mean time per stage, in ms, from the report's `stage_` fields.

| Stage | Simulator | 4-core machines | 2-core machines |
| --- | --- | --- | --- |
| Submission to the block's close | 135 | 169 | 172 |
| Time votes and the proposal | 109 | 119 | 120 |
| Wait for batches and signatures | 0 | 0 | 1 |
| Execution and the log sync | 1 | 8 | 10 |
| Prepare votes | 79 | 85 | 93 |
| The second log sync | 1 | 3 | 4 |
| Commit votes | 77 | 88 | 86 |
| The certificate's delivery and verification | 0 | 7 | 10 |

**The bottleneck is jitter.** On these VMs a batch arrived 1 to 50 ms later than its path's delay, so an owner must seal it
[earlier](../docs/protocol.md#batches), and each of four hops waits for nearly the slowest of the 43 nearest validators. With 21 down each waits for the very slowest.

**CPU** on 2-core machines is 0.20 cores for signatures, 0.11 for the protocol thread, 0.08 for the network and 0.06 for clients and the disk. A nearly idle
validator takes 0.2 cores, for the votes and heartbeats of 63 peers.

### Latency against load

4-core machines, after a ramp of 3 s.

![p50 and p99 against offered load](latency-against-load.svg)

| Offered, tx/s | Committed, tx/s | p50 / p99, ms | Cores | Peak memory, MB |
| --- | --- | --- | --- | --- |
| 40,000 | 39,913 | 479 / 602 | 0.49 | 313 |
| 100,000 | 100,126 | 521 / 752 | 0.91 | 489 |
| 200,000 | 199,963 | 578 / 802 | 1.61 | 712 |
| 400,000 | 237,831, and the rest refused | 1,426 / 5,903 | 1.97 | 1,367 |
| 500,000 | 200,208, and the rest refused | 3,351 / 8,344 | 1.75 | 2,032 |

The ceiling of about 240,000 tx/s is CPU. Signatures then take 1.2 cores, the protocol thread 0.5, and the tunnel and kernel 1, and a block's batches arrive
together, so that the verification threads wait for a core as long as they run. On 2-core machines, offered 200,000 tx/s, it commits 94,000 at 920 / 1,538 ms. In the last two rows the generators were up to 5 s late, which counts as latency.

### Size

| Validators | Accounts | Setting | p50 / p99, ms | Cores | Peak memory, MB | Sent, MB/s |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 1,000,000 | One host | 363 / 469 | 0.42 | 302 | 24 |
| 4 | 10,000,000 | One host | 351 / 453 | 0.40 | 1,108 | 24 |
| 16 | 1,000,000 | One host | 438 / 586 | 0.38 | 307 | 15 |
| 64 | 1,000,000 | 4-core machines | 479 / 602 | 0.49 | 313 | 11 |
| 128 | 1,000,000 | Two per 4-core machine | 544 / 866 | 0.53 | 356 | 11 |

Four validators occupy only four of the regions. Every validator receives every batch once, so traffic stays near the
10 MB/s of transactions; a small set sends more because each member also returns a larger share of the certificates. Twice the validators
means twice the votes for each, which adds 0.05 cores in the network and protocol threads. An account costs about 90 bytes.

### Against Mysticeti

Mysticeti (asonnino/mysticeti 885ae9f, with fsync) ran on the same machines, directly before or after Dalton. Its latency
ends at the commit on the validator that created the transaction. It has no client hop, client signature, duplicate
check, execution, certificate or TLS. Its absent validators were spread evenly over its leader order.

| Case | Dalton p50 / p99, ms | Mysticeti p50 / p99, ms | Dalton cores | Mysticeti cores |
| --- | --- | --- | --- | --- |
| 2-core machines | 496 / 622 and 514 / 742 | 617 / 1,598; 561 / 892 on another set of such machines | 0.45 | 0.54 |
| The same, 21 down | 740 / 977 | 894 / 1,223, on another set | 0.47 | 0.28 |
| One otherwise idle host, where Mysticeti is short of CPU | 507 / 699 | 943 / 1,526 | 0.36 | 0.43 |

### Signature checks

With `verify_all_signatures = false` a validator accepts a batch that more than `f` stake has verified. On the same 2-core machines that gave
516 / 663 ms at 0.35 cores, against 496 / 622 ms at 0.45.

### Packet loss and bursts

With 1% loss at every 2-core machine, p50 / p99 was 609 / 831 ms with CUBIC and 607 / 836 ms with BBR, against 514 / 742 ms without loss. A batch was one packet there.

With an MTU of 1,500 the congestion control matters. These are one-way delivery times, p50 / p99 in ms, of one link's traffic between two machines with a 150 ms round trip,
from a separate test program. The validators do not use QUIC.

| Transport | 23 KB every 150 ms | The same with 1% loss | 300 KB after 3.6 s of heartbeats | The same with 1% loss |
| --- | --- | --- | --- | --- |
| TCP, CUBIC | 95 / 99 | 4,618 / 9,315, and growing | 111 / 118 | 1,900 / 4,078 |
| TCP, BBR | 92 / 291 | 173 / 497 | 154 / 158 | 313 / 3,324 |
| QUIC, CUBIC | 76 / 81 | 10,032 / 19,282, and growing | 209 / 224 | 1,575 / 3,623 |
| QUIC, BBR | 76 / 98 | 76 / 375 | 107 / 139 | 244 / 398 |

### Sealed auctions

The reference load, with four bids per bidder, while 21 validators corrupt their shares. Two cores are too few: opening 800 bidders takes a validator 1 s of CPU time.

| Book | Cores | Cutoff to the result's first commit | p99 of all transactions | The same without an auction |
| --- | --- | --- | --- | --- |
| 800 bidders | 4 | 1.76 s | 628 ms | 602 and 609 ms |
| 8,000 bidders | 4 | 10.0 s | 646 ms | |
| 100 auctions of 8 bidders with one cutoff | 4 | 1.84 s | 749 ms | |
| 800 bidders | 2 | 2.31 s, with a view change | 1,256 ms | 621 to 684 ms |

Key generation took 2.4 to 4.2 s with 64 validators, and 5.6 s with 128.
