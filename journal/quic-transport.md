# QUIC between validators

This replaces the TCP mesh of `peer-transport.md`.

## Problem

With 1,500-byte packets and 1% loss between regions, 0.2.0 had a p99 of 39.6 s with CUBIC and 0.9 s with BBR. One lost packet delayed every
later vote by a round trip. After an outage, a link needed a redial and five one-way delays. The simulator only imitated all this.

Unless stated, figures are from `cargo test -p dalton-transport -- --nocapture`: real QUIC and TLS in virtual time, a 200 ms round trip, one seed.
Tables of failed designs were measured while other parts also changed, so they show why a design was dropped, not an isolated gain.

## Votes: a stream and a copy

Votes as plain datagrams would have needed resending logic for every message type. Copying the stream's bytes keeps the order, and covers proposals too.
A vote every 50 ms and a chunk every 8 ms, each way, for 60 s:

| Copies | Votes over 11 ms late, of 2,400, at 1% / 5% loss | p99 at 1% / 5%, ms | Packets for 8,700 frames without loss |
| --- | --- | --- | --- |
| Never (run with immediate acknowledgements) | 124 / 484 | 350 / 451 | |
| Always | 0 / 30 | 102 / 201 | 9,928 |
| **For 30 s after a loss** | 5 / 35 | 102 / 201 | 8,728 |

The first loss on a clean link costs one retransmission, and clean links save 12% of their packets. The receiver reads the stream past
its gaps. Otherwise every byte behind a repaired gap would depend on its copy alone for a round trip.

## Acknowledgements

The plan was the ACK frequency extension. But an acknowledgement that its timer triggers is still a packet of its own. Instead the link polls QUIC
only when it has data, after 20 ms, or after 32 KiB. That took 9,935 packets down to 8,728. It does not help sparse traffic: on separate machines
at 2,000 tx/s, the network thread still took 0.18 cores for 2,900 packets/s, against 0.30 for 10,000 at 40,000 tx/s. A longer delay there is untried.

## Packet size

QUIC's MTU discovery from 1,200 bytes upward failed under loss. At 5% loss and 10 MB/s, chunks took up to 704 ms instead of 100: its detector takes
random loss for a smaller MTU, and chunks then fall back to a stream. Now the handshake is padded to 1,472 bytes, which verifies that size both ways, and QUIC never
goes below it. No chunk is delayed. The price is `black_hole.rs`, and a slower first connection on paths with a hidden smaller MTU.
Packets above 1,472 bytes still have QUIC's detector.

## Outages

Sessions are generations inside one connection, and pings bypass the window. In `mesh_benchmark`, after a partition of 32 from 32 with round trips up to 325 ms,
all sessions were back in 213 to 260 ms (11 runs), against 0.94 to 1.0 s with TCP (six).

- Liveness is judged by acknowledgements. Judged by received packets, the end that still hears would stay connected through a one-way cut.
- Handshakes are never retransmitted; the next dial replaces them. That also keeps an answer no larger than its cause.
- No stateless resets: a restarted peer dials, which arrives as soon as a reset would.
- Of 1,500 random fault schedules, one left the two ends on different connections for 1.5 s. An end had dropped all other handshakes when one completed,
  among them a later dial that its peer had already adopted. It now keeps those. Of 2,000 schedules afterwards, none broke the contract;
  seed 1528 fails the test because a vote is 2 ms late, 5 s after the faults have ended.

## Unauthenticated packets

Retry packets would add a round trip under attack, and need tables per address. A MAC in the connection id needs neither.
Time in `handle_packet` for 1,200 to 1,472 bytes, test profile: forged dial 0.22 µs, unknown id 0.33 µs, known id with a wrong tag 1.3 µs, replayed dial 9 µs.

## Congestion control

The plan was the larger of CUBIC's window and a floor. It was not built: CUBIC fills a shared uplink's queue, which catch-up must not do, and inside QUIC
datagrams precede streams and pings wait for the window. QUIC's window is therefore unlimited, and the sender applies its own two.

| Design that failed | Symptom | Change |
| --- | --- | --- |
| One delay limit of 40 ms for all priorities; a delay that lasts 3 s is the route | Catch-up on a shared uplink made 22% of the chunks expire; p99 540 ms | `Bulk` yields at 15 ms, and a decrease empties the queue |
| Growth by 1.5 after 7 rounds without a queue | p99 of those chunks 142 ms | 20 rounds for `Bulk`: 34 ms |
| Loss after three later packets | 25% reordering read as 25% loss; chunks 612 ms late | Loss by time only: 11 ms |
| A delay that is constant for three rounds is the route | A full queue is constant too: 28% and 36% loss on an overloaded uplink | 1.5 s, or 4 s with loss |
| Pacing of at least 250 KB/s, 16 KB extra for `Control`, a window of at least four packets, and the floor at once on a new route | 59% loss on an overloaded 1 Mbit/s link | All scale down: 1 to 8% |
| A floor of 2.5 MB/s for `Bulk` | `single-holder-batches.toml` forces 17 MB of fetches at a cutoff: commit gap 1,708 ms, two view changes | 12.5 MB/s: 973 ms, none |
| The base round trip falls at once | After a host was suspended, `Bulk` ran at 15 KB/s | It falls after two rounds; a delay without loss leaves 250 KB/s |
| The `Bulk` window may shrink below the other traffic in flight | Fetches of 7 KB took up to 969 ms, 3 s after the congestion | It stays a quarter above that traffic: 100 ms |

The floor is the trade-off. A link that is slower than a burst loses packets for about a second, and many peers that answer one validator's fetches
each start at the floor, so the fetcher has to bound what it requests.

Not solved: on the test machines a short transmit queue dropped about 4.5% of all links' packets under overload, with little delay. Per link that looks like the
5% random loss that must be carried at full rate. A controller across links was not built.

## The driver

The first loop read one batch of 32 packets and then sent everything. On separate machines at 120,000 tx/s, socket buffers of 8 MiB overflowed by up to 1,800 packets/s.
A turn now reads up to 512 packets and makes up to 64 sends, with `Control` first and the farthest peer first, and the buffers hold 32 MiB. Together, on a busy host,
the median one-way delay of `mesh_benchmark direct 8` fell from 74 to 12 ms (one run each). The order by distance was not measured alone.

Reading the sockets at most every 0.75 ms, with 16 endpoints and 7,800 frames/s each, alternately, at a load average of 60 on 32 cores:

| Interval | Cores per endpoint | Median wait for the handler, ms |
| --- | --- | --- |
| None | 0.222, 0.287, 0.321 | 0.49, 0.18, 0.10 |
| **0.75 ms** | 0.239, 0.245, 0.275 | 0.51, 0.49, 0.44 |

That is 15% less in two pairs and 8% more in one. `sendmmsg` was not tried: `quinn-udp` lacks it, and a profile had system call entry under 1%.

QUIC costs more CPU than TCP: on separate machines at 40,000 tx/s the network thread took 0.30 cores with streamed chunks, against 0.13 in 0.2.0.
No idle host was available for `mesh_benchmark`. These are 64 endpoints with emulated delays, three alternating runs each, at load averages of 73 to 138 on 32 cores:

| Transport | Cores per endpoint | Median delay above the link's, ms |
| --- | --- | --- |
| TCP, one batch per 150 ms | 0.073, 0.078, 0.075 | 1.4, 1.9, 1.7 |
| QUIC, the same | 0.078, 0.085, 0.068 | 31, 25, 35 |
| QUIC, a chunk every 8 ms | 0.077, 0.089, 0.067 | 58, 37, 92 |

The equal CPU figures are probably the share that the host granted, not the cost: at a load average of 44 the last row took 0.16 cores, with 12 ms.
Before the change of turns, three of six runs with chunks did not finish in 30 s on such a host.
