# Fair capacity

## Problem

In 0.2.0, 21 validators that filled their quotas overloaded the other 43, and a burst before a cutoff made timely bids late.
The aims were 40,000 tx/s at a p99 of 750 ms under any flood, and no missed bid or view change in a burst.

## Choices made by arithmetic

- The fair share is at most twice an owner's recent use. Without that cap, each of 21 idle owners would be granted 10 MB/s.
- Bids get an overdraft, not a priority within the bucket, because a backlog of transfers empties a shared bucket.
- A peer's discarded batches are read at its whole committed rate, not less. An honest owner whose batches arrive after fetched
  copies would otherwise be slowed, arrive later still, and never recover. The gain of this limit was not measured by itself.

## Setup

One set of 64 four-core VMs and six client machines, with the reference delays, an MTU of 1,500 and CUBIC unless BBR is named.
The host withheld up to a core from some VMs. Each figure is one run. The leader differs between runs, and is a flooder in about a third of them.
The spread between runs is as large as several of the effects below, and other changes were merged meanwhile.

## Runs, in order

The overdraft is the total of all 64 owners. A burst is 3 s before a cutoff, and a tenth of it is bids, each sent to three validators.

| Change | Flood with three cutoffs: p50 / p99, ms | 200,000 tx/s: missed bids, view changes | 300,000 tx/s: the same |
| --- | --- | --- | --- |
| Burst capacity 50 MB/s, overdraft 30 MB | 717 / 3,461 | 8,053, 2 | |
| 30 MB/s, 18 MB | 553 / 1,072 | | |
| 20 MB/s, 12 MB | 582 / 2,645 | | |
| 25 MB/s, 15 MB | 825 / 4,373 | | |
| **25 MB/s, 30 MB** | | 0, 0 | 2,073, 0 |
| **320 MiB kept resident**; further copies of a bid to demoted validators | 5,954 / 11,465; 590 / 2,673 | 362, 0 | |
| The same with an overdraft of 45 MB | | | 4,928, 1 |
| The same with 20 MB, and 1,024 MiB resident | 569 / 1,048 | | |
| **Bid batches over 2 KiB on the bulk connection; three copies of a bid** | 565 / 1,028 | 0, 0 | 317, 1 |
| **A demotion ends if the chain was slow** | 546 / 769 | 0, 0 | |
| **No second copy of an unflushed or committed bid**; `tcp_slow_start_after_idle=0` in this row only | 567 / 910 | | 86, 0 |
| The same code with BBR | 10,395 / 19,557 | 67, 0 | |

Without cutoffs, the flood gave 537 / 750 ms at 50 MB/s, and 508 / 634 and 534 / 677 ms at 25 MB/s.

## What the runs showed

- **The burst capacity is a permanent refill rate.** At 50 MB/s, flooders add 16 MB/s for as long as they like, and a burst drove the links
  to 42 MB/s, where commits stopped for 1.3 s. The price of 25 MB/s is that more than 100,000 tx/s needs a parameter update.
- **I expected a smaller capacity alone to fix the flood.** It did not: the tail came from the cutoffs.
- **Fresh memory is slow.** Populating 200 MB took up to 0.97 s. The longest stall in the 200,000 tx/s burst was 353 and 421 ms without the reserve, and
  113 to 184 ms with it. The reserve raises the resident set from about 325 to 550 MB, which is over the 512 MB target.
- **The control connection is too cold for large batches.** Each owner copies about 160 KB of uncommitted bids when the bid slots open, and later bids and votes waited
  behind them. I inferred the small congestion window and did not trace it. With those batches on the bulk connection, the burst's p99 fell from 1,150 to 913 and 797 ms.
- **Clients left honest validators.** One slow block made a client demote its entry validator and use the next, which was Byzantine. In one flood, the six clients
  with such a neighbour had a p99 of 2.7 to 7.9 s and most others 1.2 to 1.3 s. With hidden batches 8 bids were late, apparently for the same reason; none was in two runs after
  the first endpoint always got a copy. My first fix added copies, which doubled the load of bids at the worst moment.
- **Two attackers convicted themselves.** The validator inside `flooding_batches` or `hidden_batches` signed slots that the behaviour had used, and was excluded. A validator now skips every slot for which it has seen its own signature.

## Open

- Flooders that save their bucket and overdraft for the cutoff cause a series of view changes (1,041 / 4,512 ms). So does the steady flood with BBR. My guess is that
  a leader must drain a backlog at 1.5 times real time to keep its view, which these machines cannot do under a flood.
- Flooders that send eight times their share saturate their own links and vote late. Every quorum then needs all 43 honest validators, and in 0.2.0 even 21 silent validators gave a p99 of 977 ms.

## Later changes

[delivery-admission.md](delivery-admission.md) covers bids on saturated links, and [proposal-size.md](proposal-size.md) the leader's share of the bursts' cost.

| Change | Effect |
| --- | --- |
| A block holds the larger of an owner's bucket and overdraft, not their sum | 21 owners can force 9.8 MB into a block instead of 13.9. Arithmetic. |
| Peers accept 5/4 of the overdraft, not twice | They store 21 MB of a burst instead of 28. Arithmetic. |
| A smaller overdraft | Not done. 20,000 bids/s, sent three times and repeated once, need about 20 of the 30 MB. |
| Requests for batches wait in a fair queue | In a unit test, 22 flooders get 34 MB/s together. There was no limit. |

A fixed limit on requests was the first plan. A lone honest holder must serve 42 copies of 10 MB, which takes 17 s at 25 MB/s. So each peer may also have
as much as a majority has each requested: Byzantine peers then get no more than some honest one needs.
