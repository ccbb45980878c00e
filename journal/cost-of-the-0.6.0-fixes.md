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

The load generator uses neither TLS nor private reads, and the runs have no archive. So they do not show what the turns cost a TLS handshake, nor the cost of the lookups before pruning.
Each bug's file has its costs in availability and formats.
