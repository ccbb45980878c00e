# Handoffs between the network and protocol threads

## Problem

The protocol thread encoded each chunk once per recipient, and woke the network thread with the first frame. That thread then sent part of a burst, and the
rest in further system calls. In the other direction, each frame could wake the protocol thread.

## Measurements

16 validators on 8 vCPUs of a busy host, 16,000 tx/s, an MTU of 1,500. One binary with switches, three alternating runs. CPU time is in percent of a core per validator.
No variant changes verification, so that column shows the host's speed.

| Variant | Network | Protocol | Verification | Sends, thousands |
| --- | --- | --- | --- | --- |
| Before | 11.2; 11.1; 11.1 | 9.9; 9.2; 9.1 | 8.9; 7.2; 7.2 | 297; 325; 324 |
| A round's messages are passed together, and copies share an encoding | 11.0; 10.6; 10.5 | 9.7; 8.6; 8.6 | 8.6; 7.3; 7.0 | 280; 300; 306 |
| **That, and a receive turn's frames are delivered together** | 10.9; 10.1; 10.2 | 9.6; 8.3; 8.2 | 8.6; 7.0; 6.8 | 291; 298; 305 |
| Both, and heartbeats, receipts and echoes wait up to 2 ms | 10.5; 10.4; 10.9 | 8.6; 8.4; 8.9 | 7.3; 7.0; 7.1 | 302; 302; 307 |
| Both, and the sockets are polled every 1.5 ms instead of 0.75 | 10.0; 9.8; 9.6 | 8.8; 8.5; 8.5 | 7.3; 6.9; 6.9 | 299; 304; 306 |

The two kept changes save 3 to 10% of those threads, or about 4% after allowing for the host. I had expected far more. The fourth row gains nothing, and the fifth would add latency to four hops.

## What remains

Both profiles are flat. With 24 validators, `sendmsg` is 18% of the network thread and QUIC's packet handling 25%. Validators' signatures are 20% of the protocol thread.

| Idea, not built | What it could save |
| --- | --- |
| One signed Merkle root per burst of chunks | Signing is 3% of the protocol thread, and recipients skip these signatures already |
| Batch assembly on another thread | It would move 5% of that thread, and save nothing |
| QUIC sharded by peer | No CPU time. The thread is [half busy at 200,000 tx/s](throughput-on-machines.md), on a machine with no idle core |
| Account indexes resolved on the workers | It would move at most 30% of the execution, about 1 ms per block at 40,000 tx/s |
| Longer acknowledgement delays, and heartbeats that share a probe's packet | By counting, a quarter of the sends. It changes loss recovery and the clock's sampling, and is the next thing to try |
