# Signed batch slots and the selection of votes

## Problem

Batches were unsigned, so an owner could give every validator different ones without a trace. The leader judged each vote by its count
of unknown ids, and such hidden batches made every honest vote look false. It also selected anew on each vote, so validators that
kept signing their votes again always left it one fetch short.

All figures are from `dalton-bench simulate` with seed 1, on the reference topology, with a third of the validators Byzantine.

## Slots

| Option | Outcome |
| --- | --- |
| Count an owner's batches per interval at each receiver | Rejected by reasoning: different receivers can get different times, so nothing bounds the union and nothing is evidence. |
| Four slots per configured block interval | Rejected by reasoning: a change of the interval invalidates the batches in flight. |
| A fixed grid, with disjoint regular and bid slots | Chosen. A slot is a label near the flush time, so four flushes can fall within 40 ms. |

Each received batch now costs one signature verification on the consensus thread. That cost was not measured on real processes.

## Not reusing a slot after a restart

| Option | Outcome |
| --- | --- |
| Sync before each batch | Rejected: it puts the disk on the path of every bid. |
| Skip slots by the clock at the start | Unsafe if the whole cluster's time steps back. Kept only for a lost log. |
| Every log entry reserves the next second | Chosen. Alone it was a regression: with a 2 s disk stall, 12 of 12 timely bids missed (`slow-disk-bid.toml`). |
| Extend the reservation by three sync latencies | Removed. In a chaos run, a bid missed 3 s after a restart that followed 1.4 s syncs. |
| Reserve bid slots 30 s further, and use slots up to 1 s old | Chosen. Both cases pass. A restarted owner sends bids in regular slots for 31 s. |

## Selection

Slots alone were not enough, which was the first guess. The middle column has slots and the old selection.

| Scenario | Slots only | With the new selection |
| --- | --- | --- |
| Hidden batches, 16 validators: close to proposal, and p99 | 305 ms, 889 ms | 120 ms, 699 ms |
| Replaced votes, 16 validators: view changes, and p99 | 15, 2,241 ms | 0, 912 ms |
| Replaced votes, 64 validators: view changes, and p99 | 0, 700 ms | 1, 1,068 ms |
| Up to 8,192 false ids per vote, 64 validators: p99 | 572 ms | 572 ms |
| 1,216 false ids per vote, just within the budget: p99 | 572 ms | 577 ms |
| Hidden batches, 64 validators, 40,000 tx/s: p99 | Not run | 552 to 554 ms on three seeds |

The rows on replaced votes compare different attackers. The first had no effect on 64 validators, so the right column uses one that votes
ahead of each close and lists batches of every accomplice. Against it, the longest commit gap was 584 ms.

A proof for every unknown id before a vote counts would bound proposals more tightly, but hidden batches would then add a round trip to every
block. The budget needs no round trip, and the leader samples signatures in the background. With 21 owners that reused every slot, all were
penalized, and p99 was 728 ms on links of 100 Mbit/s.

## What is left

- A vote's maximum is still 128 ids per owner, because bid slots are valid without regard to cutoffs. The budget keeps proposals small, not that rule.
- Owners that reuse all unexpired slots at once can make the honest votes of a few closes list about 54,000 ids. They can do so once per penalty.
- Validators ask the nearest listers for a hidden batch first, and those can be Byzantine until their timeouts demote them.
