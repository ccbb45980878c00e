# Closing many large books stopped commits

## How it showed

An independent model tester placed 1.48 million bids in 256 auctions with one cutoff, within the limits. Commits paused for 3 to 5 s, and up to 8 of 8 unrelated
auctions were voided because their closes were missed.

## Cause

The closing block visited every bidder of every book, to fix its funds and credit before any later transaction.

## Options

| Option | Why not |
| --- | --- |
| A faster visit | The work would still grow with the books |
| Fewer bids per cutoff | It narrows the limits, and an outage joins cutoffs anyway |
| Visit a bidder when something first touches its account | A transfer of 1 cent would force hundreds of visits |

These were rejected on paper.

## Fix

Under rules version 3 a block starts on no further book after 16,384 bidders (`market/deferred_books.rs`). For the bidders of a deferred book the ledger withholds what the
auction could hold, postpones their payments, and logs later changes to their funds and credit, which the visit undoes.

One run of the tester's case then passed, but the budget alone was not enough. Another model tester's four runs all failed, with gaps of 775 to 1,293 ms and 1 or 2 voided auctions.
A profile of one of four validators on four cores showed why: the protocol thread was busy for 4.4 of the 5.5 s after the cutoff, and visits took 3.2 s of that.
Half of a visit removed the bidders from the index of books by account. Each removal copies a path of a tree with a million entries, and the copies cause page faults.

An entry now stays until its bidder is settled or its auction is voided. Settlement has an eighth of the budget, and no block's result changes. Visits then took 0.9 s of the same period.
In four runs no auction was voided, and the longest gaps were 290 to 673 ms. Of the 32 unrelated closes, two were `degraded` and three were `partial`.

## What remains

Execution verifies each opening key that the validator has not yet recovered itself, without a budget. That took about 0.3 s for the 264 auctions, so more auctions with one cutoff or fewer cores
may still make another close `missed`. No test counts this work.

One attempt made all first submitters recover keys in order of closing, so that execution would find them in its cache. In one profile that spread the verifications over 1.25 s instead of 0.75 s,
and their total stayed the same. It was left out, because it gives up recovering different keys in parallel.

## Cost

- Until its book is visited, a lender cannot spend money that arrives meanwhile, up to what it could lend there.
- An index of 36 bytes per bidder and unfinished auction. Voiding a queued auction removes all of its entries in one block.

At first the budget counted whole books, at about 1 µs per bidder. A block now visits at most 16,384 bidders of one book, and the rest stays deferred. Opening waits until the book is whole,
because its segments and their cache are sized once.

Some cheaper work of one block still grows with the book: copying the visited participants, voiding, and clearing, which sorts all bids at once. It was not measured after this change.
Voiding [later got a budget](bug-voiding-has-no-budget.md).

## Clearing

For 65,000 bidders with four bids each, `measure_auctions --bidders 65000` spent 77 ms on clearing, in a development build on a busy machine. Reading the bidders' funds and credit took 45 ms of that,
or 0.7 µs per bidder, and ordering, checking and awarding the bids took 0.13 µs per bid. At the limit of 1,048,576 bids, each from another bidder, that extrapolates to 720 and 130 ms.

Under rules version 5 a block fixes the limits of at most 16,384 bidders of a book (`Resolution::Clearing`). No award changes, because the limits do not depend on the block that reads them.
`one_block_fixes_the_limits_of_a_bounded_number_of_bidders` also shows the one block of rules version 4. A large book settles one block later per 16,384 bidders.

The last of those blocks still ranks and awards all bids. Spreading that would need a second, resumable implementation of the caps, the three proration rules and their fallback, beside the one
that the audit uses. It was not built, and no close was shown to be spoiled by those 130 ms.

## Tests

`each_block_visits_one_large_book_and_another_auctioneer_does_not_wait` fails without the budget. Three more tests in `market/deferred_books.rs` and
`transactions_after_the_cutoffs_change_no_award` fail without the logs. `one_book_cannot_exceed_the_closing_budget` failed while books were visited whole.
`closing_a_book_copies_no_node_of_book_ids` fails if the visit removes the index entries.
