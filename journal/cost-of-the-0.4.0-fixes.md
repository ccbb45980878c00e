# What the fixes of 0.4.0 cost in the steady state

`reference.toml` with 16 validators at 40,000 tx/s, on an otherwise idle 32-core host. The two commits ran alternately, three times each, without violations.

| | 0.3.0 (95e30a0) | 0330c80 |
| --- | --- | --- |
| Latency p99, ms | 552, 553, 563 | 555, 563, 564 |
| Cores per validator | 0.55 to 0.57 | 0.55 to 0.59 |
| Resident memory, MB | 516 to 530 | 498 to 528 |
| Sync before a prepare vote, ms | 5.5 to 5.8 | 6.1 to 6.5 |
| Sync before a commit vote, ms | 1.06 to 1.15 | 1.47 to 1.60 |

Only the syncs differ by more than the runs do. The likely cause is the second copy of the last vote.

The same comparison with a4e3a95, which has the fixes of block time and congestion control, ran on a contended host: each run waited 300 to 550 s for CPUs.
Neither commit had a violation. The lower latency is not counted as a gain.

| | 0.3.0 (95e30a0) | a4e3a95 |
| --- | --- | --- |
| Latency p99, ms | 981, 995, 1,054 | 831, 879, 887 |
| Cores per validator | 0.84 to 0.91 | 0.83 to 0.90 |
| Resident memory, MB | 533 to 555 | 505 to 549 |
| Sync before a commit vote, ms | 7.9 to 10.0 | 9.9 to 12.8 |

48fbb87 adds late votes and the probes before a commit vote. Neither commit had a violation. Its slowest run waited 240 s for CPUs, and the other five 2 to 76 s.

| | 0.3.0 (95e30a0) | 48fbb87 |
| --- | --- | --- |
| Latency p99, ms | 555, 560, 560 | 565, 570, 995 |
| Cores per validator | 0.58 to 0.65 | 0.61 to 0.73 |
| Resident memory, MB | 503 to 514 | 518 to 530 |
| Sync before a commit vote, ms | 1.1 to 1.6 | 1.8 to 6.3 |

02a7eda has every change to the validator in this release. The host was idle, and neither commit had a violation.

| | 0.3.0 (95e30a0) | 02a7eda |
| --- | --- | --- |
| Latency p99, ms | 562, 562, 562 | 554, 554, 563 |
| Cores per validator | 0.57 to 0.59 | 0.58 |
| Resident memory, MB | 521 to 531 | 497 to 516 |
| Sync before a prepare vote, ms | 5.8 | 5.9 to 6.3 |
| Sync before a commit vote, ms | 1.14 to 1.19 | 1.54 to 1.57 |
