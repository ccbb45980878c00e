# Start time with 10,000,000 accounts

## Problem

Release 0.4.0 restarted in 6 s, and voted 42 s after a start on an empty disk. The targets are 2 s and 10 s on four cores. Such a state also had no local snapshots at the reference load, so a restart could replay 1,024 blocks.

## The ledger alone

`measure_execution --accounts 10000000 --warm` on four cores without IFMA, one run each. The snapshot has 449 MB.

| Step | Before | After | Change |
| --- | --- | --- | --- |
| Genesis state | 16.3 s | 1.8 s | [A batch test of the keys](key-validation.md), and the parallel index |
| Load a snapshot | 2.71 s | 0.78 s | Decoding 256 entries per read; checks and index on all cores. Not measured apart |
| Encode and hash it | 0.55 s | 0.28 s | Encoding 256 entries per write |

The disk reads the snapshot in 0.15 s. With an estimated 0.15 s each for one thread's hashing and for the index, the limit is about 0.3 s if reading overlaps.

## Processes

All validators of a run share four cores and the disk, and builds ran on the other cores. One run each.

| Scenario | Result | Of that, the ledger |
| --- | --- | --- |
| `large-state-restart`, 120 blocks of the reference load to replay | **2.7 s** to the first commit | 2.4 s |
| The same with prefaulting | **4.1 s** | 3.7 s |
| `large-state-empty-disk` with only 2,000 tx/s and 45 s of history | 8.5 s to the first vote | 5.4 s |
| `large-state-empty-disk`, with prefaulting | **11.0 s** | 4.1 s |

**Neither scenario meets its expectations.** In both empty-disk runs ordinary catch-up finished before the restore, so neither shows a vote after state sync. In the second, five peers supplied 438 MB in 3.8 s,
storing took 3.4 s, and the restored ledger was ready 15 s after the launch. The p99 of a prepare vote's sync was 10 and 19 ms; no run without a download was made for comparison.

This virtual machine takes 2.7 s to first touch a GiB of huge pages, which probably explains the distance to the first table. Prefaulting on all cores (be369d70) was meant to divide that.
It showed no clear gain, on a busier host, and raised the restart run's memory from 1,186 to 1,589 MB. It was removed.

## Other changes, not measured alone

- A local snapshot omits the keys of the last scheduled one: about 110 MB instead of 449. It is taken every 128 blocks at the reference load. Two scheduled snapshots stay, in case the base is damaged.
- A scheduled snapshot is hashed before it is written. Its paced write took up to 8 s, and a header can need the digest 10 s after that write starts.
- A peer's window grows from 4 to 32 chunks, the recent blocks arrive beside them, and the download is stored without pauses. A server's limit stays at 32 MiB/s.
- Hash indexes have 1.5 slots per entry instead of a power of two. At 200,000 tx/s an unexpired id takes 36 bytes instead of 44, by calculation. Neither that load's memory nor the longer probes were measured.

## What remains

An empty disk still builds the genesis state, stores a download only at its end, and catches up in competition with it. At the reference load a certified snapshot is also 190 to 1,700 MB of blocks old,
so on 1 Gbit/s the transfer alone takes 5 to 17 s.

## A wrong assumption

Reading a vector in blocks assumed one encoded size per element. An open book has three, so its snapshot could not be decoded, and 11 ledger tests failed.
Elements are decoded singly again. The times above were measured before that, and can be too low.
