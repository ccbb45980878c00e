# What the fixes of 0.6.0 cost

Release 0.5.0 (3525fc39) and e6818ff2 ran alternately, three times each, on an otherwise idle host with 32 AMD EPYC cores and the data in memory. Each scenario had `count = 16`:

```sh
dalton-bench run scenarios/reference.toml --data-directory /dev/shm
dalton-bench run scenarios/cutoff-peak.toml --data-directory /dev/shm
```

| Figure, in the order of the runs | 0.5.0 | e6818ff2 |
| --- | --- | --- |
| Reference load, committed tx/s | 40,027; 40,020; 40,019 | 40,019; 40,023; 39,987 |
| Its p99, ms | 556; 554; 564 | 556; 558; 562 |
| Its cores per validator | 0.66; 0.60; 0.60 | 0.61; 0.66; 0.58 |
| Its largest resident memory, MB | 524; 520; 519 | 514; 511; 525 |
| Peak, bids' p99, ms | 693; 726; 664 | 651; 675; 689 |
| Its missed bids | 0; 0; 0 | 0; 0; 0 |
| Its p99 of all transactions, ms | 3,158; 2,563; 2,510 | 2,848; 3,284; 2,131 |

No difference exceeds the spread between runs. Both commits miss the peak's bounds on `peak_committed_tx_per_s` and `worst_second_latency_p99_ms` in every run.

A second comparison, by the same method, ran 8fb49bf3, which has the changes to the sending of bids, the monitor of unread input and the sparse tree of events:

| Figure, in the order of the runs | 0.5.0 | 8fb49bf3 |
| --- | --- | --- |
| Reference load, p99, ms | 562; 554; 564 | 555; 554; 565 |
| Its cores per validator | 0.67; 0.60; 0.63 | 0.65; 0.61; 0.65 |
| Its largest resident memory, MB | 526; 526; 516 | 508; 534; 540 |
| Peak, bids' p99, ms | 727; 676; 627 | 735; 709; 718 |
| Its missed bids | 0; 0; 0 | 0; 0; 0 |
| Its p99 of all transactions, ms | 3,318; 2,323; 3,684 | 2,469; 2,399; 3,505 |

The bids' p99 was higher in each pair, by 8 to 91 ms, although the ranges overlap. It missed its bound of 700 ms in all three runs, against one. The pacing of bids is the likely cause; the fixes were not timed one by one.

A third comparison ran 55bca27a, which has the fixes of stalls, the second set of changes to the sending of bids and the larger log frames. Other guests took CPU time from the host, less in each later run:

| Figure, in the order of the runs | 0.5.0 | 55bca27a |
| --- | --- | --- |
| Time that the cores waited for the host, s | 300; 152; 0 | 213; 56; 1 |
| Reference load, p99, ms | 2,327; 573; 563 | 993; 674; 554 |
| Its cores per validator | 0.80; 0.66; 0.59 | 0.70; 0.66; 0.63 |
| Peak, bids' p99, ms | 602; 748; 662 | 725; 652; 663 |
| Its missed bids | 0; 0; 0 | 0; 0; 0 |
| Its p99 of all transactions, ms | 3,914; 3,802; 2,274 | 3,912; 2,266; 2,899 |

No difference exceeds that noise, and only the last pair is undisturbed. In it the reference load took 7% more CPU time. With 16 validators and the data in memory, the runs show neither the probes of 24 or more validators nor the cost of the log frames on a disk.

The last comparison ran fa8d5572. Later fixes changed clients, archives, votes during outages and the threads that open bids. Other guests disturbed the first run of 0.5.0:

| Figure, in the order of the runs | 0.5.0 | fa8d5572 |
| --- | --- | --- |
| Time that the cores waited for the host, s | 312; 5; 0 | 20; 3; 1 |
| Reference load, committed tx/s | 39,851; 40,018; 40,021 | 40,019; 40,019; 40,024 |
| Its p99, ms | 840; 556; 562 | 558; 555; 564 |
| Its cores per validator | 0.79; 0.61; 0.57 | 0.65; 0.61; 0.63 |
| Its clients' threads, % of a core | 6.6; 6.7; 6.1 | 7.9; 7.2; 7.9 |
| Peak, bids' p99, ms | 585; 689; 707 | 659; 665; 706 |
| Its missed bids | 0; 0; 0 | 0; 0; 0 |
| Its p99 of all transactions, ms | 5,052; 3,245; 2,143 | 3,320; 2,421; 2,315 |

Latency and throughput do not differ beyond the spread. The clients' threads take about a fifth more CPU time, and a validator 0 and 10% more in the two undisturbed pairs.
Both commits miss the peak's bounds on throughput and on the worst second in every run, and the bids' 700 ms in one.

The load generator uses neither TLS nor private reads, and the runs have no archive. So they do not show what the turns cost a TLS handshake, nor the cost of the lookups before pruning.
Each bug's file has its costs in availability and formats.
