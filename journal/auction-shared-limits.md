# Limits and budgets that nobody can take from another

## Problem

Release 0.2.0 served every limit first come, first served. Accounts without funds could fill the limit on bids with withdrawals, put a
large book in front of another auctioneer's in the one settlement queue, and add refused 8 KiB bids to an audit file without end.

## Limits

Only the last option was built.

| Option | Why not |
| --- | --- |
| A bid needs funds when it is placed | A lending bidder needs none until the cutoff, and one lot can be passed between accounts |
| A fixed cap per holder and no total | Memory has no bound that an operator can plan for |
| Each holder gets exactly the total divided by their number | One active auctioneer among 64 registered ones would lose most of today's capacity |
| Anyone may use the total, and each holder may always reach its equal part | Chosen. The worst case is twice the total. |

The counts per holder follow from the rest of the state, so snapshots omit them. A debug build compares them with a recomputation at
every snapshot. That check made one test with 524,288 bids take 30 s, so such tests now take fewer snapshots.

The limit of 32,768 bidders per auction is gone. It could not be shared among more accounts than that, and the limits on bids bound the same work.

## Opening and settlement

Equal parts of the opening budget are not enough, because the queue settled in one total order. An auction now waits only for its auctioneer's earlier
ones and for those with a funded lender in common. A bidder below one lot is not decrypted, which also protects the auction that it bids in.

With another auctioneer's book of 0, 800, 4,000 or 32,768 unfunded bidders closing 50 ms earlier, a roll-over auction settled 300 ms
of block time after its cutoff in each case. 4,095 unfunded bidders in the auction itself take it from 1 block after the key to 4.

One delay remains. A bidder with funds for a lot in two auctioneers' auctions makes the later one wait for the earlier, however large that is.
Three ways to remove it failed on paper:

| Option | Fails when |
| --- | --- |
| Settle whichever auction is opened first | A bidder cancels a bid after its cutoff, by winning a later and smaller auction |
| Wait for a bounded time, then treat the earlier hold as spent | Activity after the cutoff decides whether a bid is valid |
| At the cutoff, exclude a bidder that is in a large backlog | An auctioneer inflates its own book to invalidate its bidders' bids elsewhere |

Each trades a delay for a wrong award, so the delay stays. [Collection waits for it](loan-collection.md#two-more-receipts-to-wait-for).

## The audit file

Hashes alone do not bound the file: a refusal still adds a block with its votes. So an auction records at most 16,384 refusals, and
accepted events have limits too, since an amendment costs as much as a refusal. On four local validators, 25,000 refused bids of 8 KiB,
which are 205 MB, gave a file of 5.5 MB.

This has three costs. The audit takes `stale_bid_version` as certified, because it no longer sees the version. A block's count of events no
longer identifies them, so a server could swap one for an unrecorded refusal; the client detects that by the final hash, and then reads
those blocks whole. And each block in the file still has its votes and all other auctions' events, so the limits alone do not keep the file
small. It is therefore [streamed](auction-audit.md#files-larger-than-memory).

## Formats

New terms and the close status share the tag byte of an existing optional field. A second version of the operation, four events and
the state answer would have given every reader two forms of each. Clearing depends only on the terms: the ledger writes the default of
`noncompetitive_total_cents` into a new auction, and its absence selects the old rule, on the ledger and offline.
