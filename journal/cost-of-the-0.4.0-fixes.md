# What the fixes of 0.4.0 cost in the steady state

`reference.toml` with 16 validators at 40,000 tx/s, on an otherwise idle 32-core host. The two commits ran alternately, three times each, without violations.
Fixes after 0aa2ebc were not measured.

| | 0.3.0 (95e30a0) | 0aa2ebc |
| --- | --- | --- |
| Latency p99, ms | 553, 562, 563 | 554, 555, 562 |
| Cores per validator | 0.54 to 0.59 | 0.56 to 0.57 |
| Resident memory, MB | 505 to 529 | 504 to 523 |
| Sync before a commit vote, ms | 1.06 to 1.22 | 1.45 to 1.55 |

Only the sync differs by more than the runs do. The likely cause is the second copy of the last vote.
