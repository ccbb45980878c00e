# Simulating packets instead of messages

## The problem

The simulator delivered whole messages on ordered links, with our own model of TCP's timeouts and no congestion window. Release 0.2.0
passed there, and on machines had a p99 of 39.6 s at 1% loss. A model of the transport only shows the behaviour that we thought of.

## Choices

| Question | Chosen | Rejected, without building it |
| --- | --- | --- |
| Transport | The production state machine, with the real codecs | A second, message-level mode for sweeps. It would keep the old speed, but would have hidden the findings below. |
| TLS | A plaintext session with the same flights, and a tag that binds the connection and packet number | Real TLS, whose randomness and cost per handshake do not suit seeded sweeps |
| Links | One model without I/O, for the simulator and the node's emulation | One model each, as before |
| Twins | Two validators behind one endpoint | Two endpoints, which would only replace each other's sessions |
| A region's uplink in `run` | One queue in a file that the processes share | A fixed share per link, which no burst could borrow |

Loss that lasts for a whole run voids no assumption of the checker. The first 150 chaos seeds passed with up to 5% of it.

## Cost

CPU seconds in user mode on a busy 32-core host, in release builds without link-time optimization, alternating. The later build
also has streamed batches and the leader's keepalives.

| Work | Messages | Packets | Packets, with link-time optimization (one run) |
| --- | --- | --- | --- |
| 20 chaos seeds | 18.3, 18.5, 17.9 | 58.1, 58.2, 74.9 | 38.4 |
| 64 validators, 3 s at 40,000 tx/s | 25.0, 26.6, 25.6 | 84.0, 81.7, 83.7 | 53.6 |

Both give 419 / 546 ms (p50 / p99) in the second row. We wanted no slowdown and missed that. The profile is flat: the simulator's own
code takes 3 to 6%, and QUIC, the transport and B-trees about 40%.

| Attempt, on `liars-ramping.toml` | Before | After |
| --- | --- | --- |
| One codegen unit for `quinn-proto` and the transport, the latter without incremental compilation (kept) | 11.1 | 7.5 |
| Test profile without incremental compilation | 10.5 | 9.9, within the noise |
| Also without `quinn-proto`'s debug assertions | 9.9 | 12.1, within the noise |

## Findings

- **Two tests relied on links without a window.** `single-holder-batches.toml` had a commit gap of 1,708 ms instead of 901, and 1,187 with
  a five times higher floor rate for bulk data. In `catch-up-under-flood.toml` the gap was 2,106 ms instead of 356, and that floor did not help.
- **Bursts overflow a shared limit that the mean fits.** With 13 validators at 10,000 tx/s and 26, 32 and 41 Mbit/s each, whole batches gave
  a p99 of 5,625, 5,170 and 745 ms, and streamed ones 578, 562 and 557.
- **Twice the ceiling caused a collapse.** At 12 Mbit/s, goodput was 630 of about 4,800 tx/s, 21% of the packets were dropped, and nothing
  committed for 5.8 s. Backpressure on chunks and repairs followed from that.
- **Clock probes multiplied.** One scenario took 149 CPU seconds, 40% of it in one QUIC function, and we suspected QUIC. The packet rate
  grew with the run's length: 98, 176 and 300 per second for 100, 300 and 600 s. On a link too slow to measure, each reply asked for a reply.
- **The scenario with six entries did not have six entries.** Its latency was good, but its wide-area traffic was that of even load,
  9.6 MB/s. A step in the load drew a few hundred refusals from the owners' buckets, and the clients then sent up to 85% elsewhere. With steps
  of 1.5 times, none is diverted and the traffic is 2.1 MB/s. The simulated scenarios now bound `client_diverted_count`.
