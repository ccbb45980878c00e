# Near repair or forward error correction

## Problem

A batch has about 20 packets at the reference load, so at 1% loss a fifth of its recipients lack one. Asking the owner takes a
wide-area round trip, and the batch then misses its close.

## Options

Simulator, 64 validators, 40,000 tx/s, 1,500-byte packets, one run of 1.5 s each. Bytes and packets are means per validator. Parity was
Reed-Solomon, one shard per eight chunks or per end of a batch, with the owner as the fallback.

| Loss | Repair | p50 / p99 / p99.9, ms | Wide-area MB/s | Packets/s |
| --- | --- | --- | --- | --- |
| 1% | From the owner | 613 / 760 / 798 | 10.4 | 11,100 |
| 1% | Parity | 439 / 562 / 622 | 12.8 | 13,300 |
| 1% | From near peers | 424 / 547 / 558 | 10.2 | 11,000 |
| 5% | Parity | 628 / 781 / 869 | 13.2 | 13,800 |
| 5% | From near peers | 453 / 578 / 609 | 10.3 | 11,700 |

Near repair wins on every column. Parity costs a quarter more bytes, not an eighth, because each of the four ends closes a short
group. Its CPU cost was not measured by itself; it sends a fifth more packets, which are the main cost. More parity would
handle 5% loss at a higher price, and was not tried. Parity would win for a validator without a near peer, which here has only the owner
and the next region.

The commit "Add parity and an erasure-coded broadcast for comparison" has the code, and "Remove parity and the erasure-coded broadcast" removes it.

## Checking a chunk

Verifying each chunk's signature would take 23 µs for each of 9,000 chunks per second: 0.2 cores on the protocol thread. So the batch's digest checks
the chunks, and a signature is verified only when a chunk is passed on or could do harm. Because honest validators verify before they pass a
chunk on, an invalid signature identifies its sender, and an owner cannot get an honest relay excluded.

The list of harms was incomplete at first. Forged chunks that continued an idle stream without a gap were never checked. After they expired,
the stream's position stayed ahead, and the owner's next real chunks were discarded. A review found that.

## Repair as positive feedback

- On a saturated link, repeated requests kept 200 KB of answers in a queue although no new data was sent. A source now does not answer
  again while its last answer may be queued.
- At 120,000 tx/s on four-core machines the cluster collapsed: validators sent 46 MB/s for 30 offered. The simulator, without CPU cost, gave
  420 / 545 ms. The likely loop was that chunks which waited at a relay or in the input queue were requested again. The first request now waits
  for the input queue's delay and for the stream's observed lateness, and wasted requests are limited to a tenth of the stream. With these
  changes, direct sending, and changes to clients and fetches, the same load gave 550 / 708. Direct sending on an earlier build gave 600 / 826, so the repair
  changes' own gain is not known.
- The first budget charged a request only if the expected sender's copy arrived later. In a test where all relays were late, 23% of the chunks were
  still requested. It now charges for any second copy.
- Relayed chunks shared a peer's limit of four queued events with its votes. While the protocol thread's queue is long, that holds the votes back
  without bound. They now have their own limit. This was found by reading, and not reproduced.
