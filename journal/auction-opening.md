# Opening bids off the critical path

## Problem

800 bidders cost 800 pairings, over half a second of one core, and execution runs on the protocol thread. The result must come at the
same height everywhere, within 2 s of the cutoff, and larger books must not stall consensus.

## Options

1. **Apply the whole result a computed number of blocks after the key.** Not built. A validator whose workers are behind, or that
   restarted, would compute the whole book in one block: 8 s for 8,000 bidders.
2. **Move a fixed number of opened bidders into the state in every block.** Chosen. A miss costs one block's budget, and a snapshot keeps
   the progress. The cache hangs off the closed book that overlays share, so it needs no eviction. Execution claims bidders from the workers'
   counter and never waits for one of them.

## The budget

The first version allowed 300 pairings in the first 150 ms block and 150 in each later one, on the assumption of 0.7 ms a pairing. With
no workers, blocks of 150 took a median of 164 ms of CPU on the busy host, so 1.1 ms each. That rate needs a whole core for as long as the book
lasts. After 1,024 pairings the budget now halves. This leaves 800 bidders unchanged and slows large books.

Four validator processes, reference topology, 2,000 transfers a second, 4 bids per bidder. The 32-core host was shared, at a
load average of 40 to 90.

| Book | Budget | Cutoff to result | Longest commit gap | View changes |
| --- | --- | --- | --- | --- |
| 800 bidders, 3 runs | The same in both | 1.73, 1.90, 1.90 s | 344, 639, 294 ms | 0, 2, 0 |
| 8,000 bidders | Constant | 9.6 s | 252 ms | 0 |
| 8,000 bidders | Halving | 16.6 s | 176 ms | 0 |
| 100 auctions of 40 bidders | Halving | 7.5 s for the last | 439 ms | 1 |

A first attempt ran both large books, a compiler and the execution benchmark at once. It showed commit gaps of up to 2.9 s, 9 view changes
and lost bids. The same binary and 8,000 bidders alone showed none of that. The view changes in the table were not traced. No run was on
two-core machines, so the halving rests on the arithmetic above.

In the simulator, with 3,000 bidders, one validator was restarted during the opening, and another restored a snapshot that was taken
during it. All agreed.

## What stays on the protocol thread

Clearing needs the awards of all earlier auctions (see `auction-funds.md`), so it runs in execution. Paying awards, creating loans and hashing the events are
spread over blocks of 1,024 bidders. `docs/ledger.md` has the figures. Two blocks miss the aim of a few milliseconds, once per cutoff: clearing
32,000 bids (29 to 35 ms with its first 1,024 bidders), and closing 100 auctions of 800 bidders (38 to 50 ms). Neither was profiled.

## State

Auctions, holds and loans are in persistent ordered maps (`imbl`), so an overlay holds all of them and a block with no auction work pays
2 to 3 µs. Write sets over hash tables, as accounts use, would be faster per bid, but need ordered iteration, removal and undo records for each of
eight collections.

Transfers, as the median `execute_block` of `measure_execution --blocks 200`: run alternately with 0.1.0, the new code was slower in 7 of 9
pairs, by about 15%. Run at the same time, so that both saw the same host load, six pairs gave 1.80 to 2.85 ms before and 1.88 to 2.71 ms after,
with medians of 2.29 and 2.37 ms. Keeping the auction operations from being inlined gave 2.28 ms, which is within the noise, and was not kept.

## The opening timeout after a stall

The timeout first needed 32 blocks besides its time, which covers an outage in which no time votes are cast. In a stall
with a connected quorum, validators retain up to 256 votes, and their blocks cannot hold a key that is recovered only
when the closing block commits. In `sealed-backlog.toml` the auction was voided just as its shares were released. The
timeout now needs 320 blocks, and that scenario settles. The cost is that no timeout is shorter than 48 s at 150 ms.

## Sharing the pairings (rules version 2)

The fixed rate took 10 s for 8,000 bidders on any machine, and still changed the view on two cores. The aim was 4 s on four. Closing, key recovery and the commit take about 1 s, and settlement took
1.2 s. That leaves under 2 s for 6 to 9 s of pairings.

| Option | Verdict |
| --- | --- |
| Every validator opens everything on its spare cores | Not built: 4.2 to 5 s by that arithmetic, and a slower validator stalls in execution. |
| One validator publishes a hint that skips the pairing | Unsound. A bidder can make a ciphertext that only the hint opens, and so choose after the cutoff whether to bid. |
| Publish the pairings' results, and verify them in a batch | Not built: an estimated threefold gain, for 4.6 MB and hand-written cryptography. |
| **Validators report bid keys on the ledger, and more than `f` stake confirms them** | Chosen. Execution needs no pairing, so no rate has to fit the slowest machine. |

Reports hold keys and not bids, so that every validator still authenticates each bid itself. Each report has the whole 2 KB. Digests from most reporters would save most of the 6 to 8 MB, but
cost another round whenever the one sender of the data is down. The book itself is several times larger.

7 validators on one idle Zen 3 host, 40,000 tx/s, three runs each. With so few validators each computes about half of the book. p99 without an auction was 551 to 562 ms.

| Book | Cores each | Result, s | p99 in the 5 s after the cutoff, ms | Longest commit gap, ms |
| --- | --- | --- | --- | --- |
| 8,000 bidders | 4 | 3.83, 3.67, 3.95 | 587, 587, 587 | 176 |
| Ten of 800 | 4 | 3.12, 3.17, 3.17 | 585, 583, 583 | 225 |
| 8,000 bidders | 2 | 5.35, 5.28, 5.86 | 588, 626, 581, in three other runs | 207 |

On 64 four-core machines, one run took 3.34 s, with a p99 of 638 ms against 602. The time with 21 false reporters was not measured.

Settling 2,048 bidders per block instead of 1,024 saves four blocks, by calculation. The symmetric decryption moved into execution, where 8,192 bids take 22 ms; workers could cache that too.

The first runs showed a p99 of 4 s and only 25,000 valid bids. The load generator's one sealing thread could not keep up with a notice of 11 s, so the scenarios give it 18.
