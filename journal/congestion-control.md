# Congestion control at each acknowledgement

This replaces the controller of [quic-transport.md](quic-transport.md#congestion-control). Figures are simulated unless stated, and none is from separate machines.

## Problem

Traces of four scenarios that lost bids or paused commits all led to the transport:

| Scenario | Cause |
| --- | --- |
| `jitter-after-slow-links` | Jitter raised the mean delay above the 5 ms of an empty queue. So the windows regrew by 2 to 5% per round trip, for 9 s |
| `bids-after-pause-on-slow-links` | At a round trip of 2 ms, `Bulk` started with 340 KB in flight and shrank after 280 ms. Bids waited 95 ms behind it |
| The burst on 1 Mbit/s | Six links at their least rate exceeded the uplink. QUIC also adds a full retransmission to each ping, whatever the windows allow |
| 50% loss | One copy of a vote or probe is too few |

## Design

Two windows follow one law: the delivered rate times the round trip and a target queue. It runs at each acknowledgement, instead of once per round of at least 100 ms.
The separate rate limiter and the rules for restoring windows are gone. The code is no shorter than before.

| Attempt that failed | Symptom | Change |
| --- | --- | --- |
| Accelerating growth whenever the queue is empty | An underestimated rate emptied the queue, and the link overflowed every second: 90% loss | The window must first exceed what its last bottleneck needed |
| Restoring a window that delivers 25% more than its bottleneck | Shares of one uplink vary by more: 6 to 11% loss | Removed |
| Emptying the own queue every second, to measure the route | After a route change it took `Bulk` to nothing | Halving it, and only if it is near the target |
| Restoring a window after the base round trip rose | The rise was a queue: 12 to 30% loss | Growth by 1.5 per round trip |
| A least rate of 8 KB/s for any loss behind a delay | A longer, lossy route throttled the votes for seconds | For the live priorities it lasts 1 s |
| Loss samples of 24 packets | 5% loss looked heavy, and delayed chunks by 65 ms | 50 packets; only the copies follow a faster average |

Copies are limited so that 3.2 transmissions of a byte are expected to arrive. [An earlier attempt](bug-no-commits-under-severe-loss.md) had no such bound, and sustained the loss at a policer.
That bound is by reasoning: the link model has no policer.

## Changes in the owner's flow control

| Change | Effect of it alone |
| --- | --- |
| Two small chunks that share a packet no longer count as an unlimited bottleneck, and bids get no reliable copy behind one | `bids-exceed-links` has late accepted bids in 1 of 12 seeds, against 3 of 8 |
| The second of those | `network-uplink-limit`: 11 unconfirmed validators in 8 seeds instead of 19 |
| Bids get 45% of links that have a queue, instead of 65% | No late accepted bid in those 12 seeds, and 6% more missed bids. With 55% on other links too, no validator is unconfirmed, but 26% more miss |
| Saturated links flush bids every 25 ms instead of 10, and refuse transfers for 0.9 s before a cutoff instead of 2 | `saturated-links` confirms every validator in 21 of 21 seeds, against 7 of 8 |
| The window shrinks only if the queue exceeds its target | `overload-links-fivefold`: 2,900 to 3,040 tx/s instead of 2,610 to 3,030 |
| **Not kept:** limiting the uncommitted bids to what one cutoff's bid slots can repeat | 36% more bids missed, and as many seeds had late ones |

## Results

Seeds 1 to 8, unless stated. The first, second, fourth and fifth row are from an intermediate build.

| Scenario | Before | After |
| --- | --- | --- |
| `jitter-after-slow-links` | 25 to 2,214 late bids; gaps of 1.6 to 5.0 s | None; 1.3 to 1.9 s |
| `bids-after-pause-on-slow-links` | Late bids in 2 seeds | None |
| `repaired-links-before-cutoff`, seeds 95 to 114 | Over 1 s in 4, up to 1.4 s | In 3, up to 1.1 s |
| 50% loss, commit gap | 3.6 to 7.6 s | 1.8 to 3.6 s; with the new fetcher 1.4 to 4.2 s in seeds 1 to 13 |
| A distant validator after slow links, commit gap | 1.7 to 2.7 s | 1.9 to 2.7 s; with the new fetcher 1.4 to 1.5 s |
| The burst on 1 Mbit/s, commit gap in the measured period | 2.8 to 28 s; 7 seeds never converge | 1.2 to 3.3 s; all converge |

## Open

- **The burst on 1 Mbit/s.** Each owner admits its whole bucket before a receipt shows the rate. That backlog takes 30 s to drain, with further pauses in every seed.
- **`overload-network` cannot reach its 7,200 tx/s at an MTU of 1,500 bytes,** which the simulator uses. A packet of 1,478 bytes carries 1,315 of payload, so the ceiling is 7,118 without any vote. It gets about 6,600.
- **With packets of 16,000 bytes, as on processes,** its ceiling is about 7,900, but one run each gave 3,144 tx/s now and 3,201 before. `overload-links-large-packets` simulates that: 3,100 to 4,200,
  against 3,000 to 3,100 before and 5,500 to 6,400 in 0.4.0. The suspect is the owner's window: one chunk takes 32 ms, which it counts as a queue.
- **Bursts of loss in a bare quorum of 43.** At 5%, all 84 directions work at 1.3% of the instants. Accepting the echoes of neighbouring probes would let partitions that rotate every 20 ms commit. Nothing was built.
- **Links that overload one uplink** get parts of up to 1 to 12, against 1 to 2.5 before, and lose 1.9% instead of 0.2%.
- **A refusal has no time to retry** in the binary protocol. Clients of 0.4.0 cannot decode a changed refusal, so it needs a new request type.
