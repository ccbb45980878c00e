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
