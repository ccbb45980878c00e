# Packets, wake-ups and the CPU target

## Problem

One of 64 validators takes 0.70 to 0.76 cores at 40,000 tx/s, against a target of 0.40. The profiles of the network and protocol threads are flat. **The target is still missed.**

## Packets

Per link and second, counted in the simulator. 24 validators each have the load of one of 64.

| Content | Sends at 40,000 tx/s | Packets | Sends at 200,000 tx/s | Packets |
| --- | --- | --- | --- | --- |
| Chunks and batch ends | 34 | 136 | 86 | 607 |
| Contact probes and echoes | 16 | 16 | 16 | 16 |
| Votes | 13 | 13 | 13 | 13 |
| No new frame: mostly acknowledgements | 10 | 10 | 4 | 6 |
| Heartbeats, receipts and the rest | 11 | 12 | 11 | 11 |

So at the high load 93% of the packets are chunks, and merging small ones cannot relieve a machine.

## Changes

20 processes on 12 vCPUs at 12,500 tx/s, with a temporary patch that skipped client signatures. Three alternating runs, in percent of a core. The host withheld 0 to 3 cores, most in the first row, so the gains are overstated.

| Build | Network | Protocol | Protocol wake-ups per second |
| --- | --- | --- | --- |
| Before | 13.5; 13.1; 12.8 | 11.3; 10.8; 10.6 | 702; 913; 867 |
| One encoding per multicast, a flat timer table, one inbox lock per turn, hash maps in the recorder | 13.2; 12.3; 12.5 | 10.9; 10.3; 10.5 | 837; 920; 902 |
| Also: chunks, heartbeats and receipts wait up to 4 ms (a later commit, with unrelated changes) | 11.7; 11.6; 11.9 | 9.2; 9.5; 9.7 | 793; 792; 786 |

The second row's changes were not measured singly. Together they are within the noise: a quiet pair gave 12.2 and 10.1 before, and 12.1 and 9.9 after, and a pair at five times the load per link showed no gain.
I had expected 10 to 15%. With 1% loss, p99 was 526 and 533 ms without the longer deferral, and 537 and 531 with it. In a third pair the host withheld half of the cores or more, and both collapsed.

## Not kept

One run each.

| Variant | Gain | Why not |
| --- | --- | --- |
| QUIC's ACK frequency extension, with a delay of 45 ms | 7% of sends, 3% of packets | No measurable CPU time, and later congestion signals |
| Two batch ends, with bursts of 16 | 0.017 cores; the ends alone save 12% of sends | The other ends cover jitter, which one host lacks |
| A deferral of 8 ms, also of echoes | 967 to 567 wake-ups, 0.016 cores | Commit votes can wait for echoes, and repairs would start late |
| Reading the sockets every 3 ms | 1,295 to 498 wake-ups, 0.034 cores | 13 ms more at p99 |

A wake-up thus costs about 40 µs, and half of these threads' time at this size. Verification and the other threads take 0.30 cores on machines, which leaves these two 0.10 of the target. They take 0.45.

## Latency

Machines gave 492 / 615 ms with a leader in us-west, and the floor was 439 / 569. The floor's program has its leader in us-east by default. In the simulator that region alone gains 17 / 8 ms.

| Stage, mean ms | Simulator, leader in us-west | Machines |
| --- | --- | --- |
| Inclusion | 135 | 150 |
| Time votes and proposal | 118 | 138 |
| Execution and two syncs | 3 | 14 |
| Prepare and commit votes | 166 | 186 |

No single stage holds the gap, and nothing here shortened it.
