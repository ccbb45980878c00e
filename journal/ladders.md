# Ladders

**Problem.** A bank bids several steps in several auctions. As single bids of 382 bytes each, routing shuffled them, a cutoff could leave half of an amendment, and 150,000 bids were 57 MB and as many signatures.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What an auctioneer reads | A second operation, `ladder_excerpt`, whose transaction has the same id and signatures. Block contents, lookups, archives and audit files keep their types | A separate proof type would have doubled each of those paths. A flag inside `replace_ladders` would let every match on it mistake a part for the whole |
| Where a leaf is | The 16 salted leaves are sorted by hash | In list order, index 5 proves that five other ladders exist. A random rotation still shows the gap between two ladders of one auctioneer |
| A failed transaction | An event of no auction | Its result is one byte and does not say which auction caused it. `bid_late` in an open auction's book would also reveal a bid elsewhere |
| A skipped ladder | A private event of the bidder, and no event of the auction | As auction events, an ineligible account could grow any book without bound, and an empty ladder before the creation in one block would break the audit's count. An archive executes nothing, so it needs the event to select the book |
| The result | `bid_in_time` for every mix of applied ladders | "Partly applied" or `withdrawal_applied` would tell each auctioneer about the other parts. The cost is that a late withdrawal beside an applied ladder shows only in the event and the block time |
| `events_hash` | It records the id salted with the ladder's salt | Ids and that hash are public, so an auctioneer could test which other auctions recorded a transaction of its bidder |
| Steps and single bids | Separate: a step's id is its index, and no single bid alters it | One space of ids would let `withdraw_bid` remove a step. But clients withdraw with the greatest version, which would then silently remove that step from every later ladder |
| State | One more entry in the bidder's list of versions, under a shared-tag bit | A section of its own would have needed a second path through closing, deferred books, revocation and voiding |
| Opened steps | A ladder opens into as many slots as its padded size | Storing only the real steps needs a count per ladder in the snapshot |
| All or nothing | Check every ladder with the running total of added bids, then store | Rolling back from a clone of the market would make each transaction copy the tree paths that it writes |

## Measurements

`measure_auctions --bidders 1250 --auctions 8 --bids-per-bidder 15`, with and without `--ladders`: 150,000 bids. Thread CPU time of one run each, in the `dev` profile (opt-level 1), on a shared and busy AMD EPYC.

| | Single bids | Ladders |
| --- | --- | --- |
| Bytes per bid | 382 | 28.5 |
| Signatures | 150,000 | 1,250 |
| Executing a block of 3,200 bids, median | 5.96 ms | 0.53 ms |
| Blocks that open or settle | 21 | 19 |
| One such block, median and longest | 32 and 45 ms | 14 and 51 ms |

In that run a ladder counted as one bid of the opening budget. It now counts one per 16 padded steps, which is the same for these sizes.

Ladders do not shorten the result much. Settlement takes 8,192 bids per block whatever their form: 4 blocks for 30,000 bids, and 19 blocks or 2.85 s for 150,000, while such a block needs a tenth of its interval.
The pairings are also the same, one per bidder and auction. Both need their own work.

## What failed

- With every ladder skipped, the result was at first the first cause. The cutoff attack scenarios reported timely ladders as `bid_late`: a later probe had overtaken them, and their first part was an empty ladder for a past auction. An empty ladder now never hides that the others were stale.
- An auctioneer's lookup by id has no events at hand, so the first version would have shown it a skipped ladder with the result `bid_in_time`. The node now loads the block's events for that case.
- Taking the first ladder's cutoff instead of the earliest, as a planted defect, passed `ladders-cutoff-attack-paused`, probably because the next tick reschedules a bid whose cutoff is past. `ladders-last-second` catches it, with 40 unconfirmed validators.

## What remains visible

A block with few bids shows which auctions gained an event, so an auctioneer can infer that its bidder also bid elsewhere. Hiding that needs padding of `auction_activity`, which audits use to find a book's blocks.
