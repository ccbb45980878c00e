# What a vote's sync waits for

A sync of the write-ahead log flushes the device's whole cache. At 200,000 tx/s that can hold 7.5 MB of batches, and more of a snapshot. So both are now synced every 2 MiB,
and a snapshot's pauses follow the time of those syncs too.

Six validators on one disk, 48,000 tx/s, a snapshot of 1,000,000 accounts every 32 blocks, three alternating runs. Builds shared the disk. Times are means in milliseconds.

| Variant | Prepare vote's sync | Commit vote's sync |
| --- | --- | --- |
| Before | 3.7; 4.6; 3.4 | 3.5; 4.2; 3.5 |
| Snapshots synced every 2 MiB | 2.6; 1.8; 4.2 | 2.7; 1.7; 4.5 |
| **The data log too** | 3.2; 6.0; 3.5 | 3.3; 7.0; 3.8 |
| That, with the data sync started at execution instead of at the proposal | 3.7; 2.9; 3.1 | 3.9; 2.7; 3.1 |

**No gain shows above the noise at this load.** The limit stays because it bounds the wait at higher ones, which this host cannot carry. With it, [64 machines](throughput-on-machines.md) crossed
snapshots at 200,000 tx/s without a view change, but that run had many other changes too.

A prepare vote takes no longer than a commit vote, so the data sync is already hidden. What remains is the entry's sync and that of its [tail copy](bug-damaged-log-tail.md), which must follow each other.
