# A deterministic CPU model for the simulator

## Problem

On 64 eight-core machines, 30,000 bids raised the worst second's p99 of release 0.6.0 from 614 ms to between 900 and 1,605 ms. The simulator showed 570 ms:
its threads took no time, and its driver had no inbox and no admission queues. So each change for the peak needed 70 machines.

## Options

| Option | Verdict |
| --- | --- |
| Charge the measured time of each event | Built earlier as a patch. It showed the stalls, but two equal runs differed by 12%, and no seed replayed |
| A fixed cost per kind of event | Not built. It cannot show an optimization, and a proposal's cost grows with its lists |
| Count instructions or allocations | Not built. The host has no hardware counters, and both depend on the seeds of hash maps |
| Count hashes, signatures, encoded bytes and operations on batch ids where they happen | Chosen |

The counters sit in a few functions of `dalton-types`, such as `Digest::hash_bulk` and `BatchId::cmp`, so no protocol crate needs one for each loop.
I timed each kind of event in a simulation and compared that with its counted cost. Proposals took 23 ms/s before the cutoff and 50 after it, and
the first table gave 24 and 47. The leader's time votes cost twice their count, so I doubled the price of an operation on an id.

Threads share the cores in proportion to the kernel's weights. The queues are the node's own, which moved to `dalton-queues`.
The loops of the network and protocol threads are written a second time, and can drift from the node's.

## Calibration

The protocol code is that of 0.6.0. `scenarios/bid-peak-cpu-model.toml` is the fourth row's scenario. The others change its MTU and load, and have no auction if they have no bids.
They are shorter than the runs on machines, with 250,000 accounts instead of 1,000,000, and 3 s at 200,000 tx/s in the last row instead of 5. Each entry is one run.

**CPU time.** The signatures' prices come from [a benchmark](signature-backends.md) on Zen 4 with AVX-512 hidden, scaled by an estimate for Zen 3. Verification on the machines took
1.4 times that. With this slowdown my first table gave the protocol thread two thirds of its measured time, so I raised its other costs by about 1.8.
No dedicated Zen 3 core was measured: that 1.0 stands for one is an estimate.

| Cores at a slowdown of 1.4, MTU 1,500 | Machines | Model |
| --- | --- | --- |
| Verification at 40,000 tx/s | 0.72 | 0.71 |
| Protocol thread at 40,000 tx/s | 0.24 | 0.22 |
| The same with bids, within 1 s of the cutoff | 0.54 | 0.49 |
| The same, from 500 to 250 ms before it | 0.89 | 0.88 |
| Verification with bids, within 1 s of the cutoff | 1.29 | 1.02 |

**Latency.** That slowdown does not give the latencies: the worst second of the peak had 635 ms instead of 1,605. The mean machine does not decide a p99. One slow entry validator of 64 does,
or the leader, and hosts withheld up to 4.4 cores from single machines. With an entry validator as the leader, as on the machines, 1.8 gave 826 ms and 2.1 gave 1,281.
So **I assume 2.1 for those machines**, which is 1.4 less a third of the time. It is fitted to the fourth row, and the other rows test it. The peak at 1.4 had seven cores and another leader.

| Load | MTU | Machines: p50 / p99 / worst second, ms | Model at 2.1 | Largest error | Refused timely bids: machines / model |
| --- | --- | --- | --- | --- | --- |
| 40,000 tx/s | 8,500 | 472 / 601 / 614 | 465 / 590 / 591 | -4% | |
| | 1,500 | 489 / 699 / 829 | 471 / 597 / 602 | -27% | |
| With 30,000 bids | 8,500 | 519 / 804 / 900 and 501 / 861 / 929 | 505 / 746 / 777 | -16% | 7 and 52 / 0 |
| | 1,500 | 537 / 1,446 / 1,605 | 542 / 1,235 / 1,281 | -20% | 65 / 495 |
| 200,000 tx/s | 8,500 | 564 / 706 / 748 | 532 / 658 / 660 | -12% | |
| With 30,000 bids | 8,500 | 610 / 2,147 / 3,498 | 644 / 2,335 / 2,468 | -29% | 299 / 366 |

In the three modelled peaks `unconfirmed_honest_count` was 8 to 24. On the machines, too, every peak had an unconfirmed honest validator. Each modelled refusal was for the overdraft.

**Misses.**

- The slowest request is up to 62% too fast: 686 ms instead of 1,827 at 200,000 tx/s, and 3,073 instead of 5,747 with bids. No modelled machine is slower than another.
- The refusals match only in the last row. The two missed bids of the fourth row did not occur.
- At 2.1 the threads' CPU time is about half too high. One factor cannot give both that and the tail.
- The runs at 200,000 tx/s with an MTU of 1,500 were not modelled. There, interfaces dropped packets.

## The first changes to the peak

The fourth row's scenario, with each change alone on 0.6.0's protocol code. The load is the mean protocol thread's in the last 600 ms before the cutoff.

| Change | Worst second's p99, ms | Load, % | Refused timely bids |
| --- | --- | --- | --- |
| None, with seeds 1 and 2 | 1,281; 1,225 | 97; 97 | 495; 464 |
| The ids of bid slots verified in groups | 1,170 | 89 | 80 |
| Less work on each time vote at the leader | 1,176 | 97 | 443 |
| Each distinct list of a cutoff certificate hashed once | 1,257 | 97 | 495 |
| Those three, a running size of the uncommitted batches, faster maps, cheaper signing, and bids flushed every 25 ms | 1,202 | 85 | 153 |

The two seeds differ by 56 ms, so the differences between the changes show little. The last row's other four changes were not run alone.
**The flush every 25 ms was reverted,** because it made accepted bids late behind a short queue. So no release has the last row's code.

`borsh::to_writer` bypasses the counter in `encode`. The change to the leader introduced two such calls, so its row and the last overstate the gain, by about 35 ms per second at the leader.
Those calls are still not counted. The model cannot see the change to faster maps, or a cheaper signature unless the table changes.

The changes relieve the mean validator, but not the leader, which is also an entry validator and stays saturated for 1.1 s. Its timers then compare 3.5 million ids per second,
and after the cutoff they decode 23,000 transactions on the protocol thread.

## The simulator's own cost

With `cpu_slowdown = 0`, the reports of 24 randomly drawn small scenarios equalled those of 0.6.0 in every field.
Validators now share one decoded copy of each batch. With 16 of them at 40,000 tx/s, that cut the peak memory from 1.60 to 1.49 GB.
The CPU time was 10.7, 10.9 and 9.1 s instead of 10.9, 11.5 and 11.8, which is within the noise of the shared host.
A peak takes 18 GB, and about 430 CPU seconds. About a third of that is the same 2,000 pairings on each validator, which only a temporary patch shared.

## Locks across priorities

The inbox's mutex was shared with threads at nice 5, and so was each worker's job queue. A preempted holder stopped the protocol thread. That is from reading the code: I measured neither such a stall nor the gain.

| Option | Verdict |
| --- | --- |
| The channels of `std` or `crossbeam` | The receiver spins while a preempted sender is between two stores. Under `SCHED_FIFO` that is worse than a mutex |
| `try_lock`, and skip the queue | A refused bid could then follow the close that it must precede |
| A priority-inheritance futex | Only on Linux, and only with real-time priority |
| A list of `OnceLock`s, whose reader never waits | Chosen, inside `Mailbox` |

One race came with it. A bid moves from the count of undecoded input to the inbox, and the protocol thread could miss it in both. It now reads the count before it applies the list.
The block catalog, the recent blocks and the network's outbox still have locks that slower threads take.
