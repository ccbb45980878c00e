# A moved cutoff that passes another cutoff or a maturity

An extension, a postponement or a halt can move auction A's cutoff past auction B's. A bid in B that a repayment from A was to fund then lacks funds, and B's auctioneer can default.
No rule prevents that and keeps these three promises:

1. A cutoff moves only by its auction's own terms, its auctioneer or an operator.
2. Nothing after a cutoff changes its awards.
3. Every award is paid, from money that exists.

**Proof.** `a` owes `b` 500 and borrows it again in A, which has one bid. `b` has nothing else, and bids 500 in B. A's cutoff moves 30 s past B's, and B's close is `complete`.
By 1, B closes on time. Take two histories that are equal until then. In the first, A's bid stays and `b` is repaid. In the second it is withdrawn, and `b` never has a cent.
By 3, B awards nothing in the second. By 2, it awards the same in the first. `moved_cutoffs.rs` runs both histories.

A maturity gives the same result. If `b`'s only 500 fall due before A's moved cutoff, they pay its creditor or fund its bid, but not both.

| Option | Why it is worse |
| --- | --- |
| Move B too | Whoever postpones an auction, or has one bid in B, would delay the auctions of others |
| Move B only if the same outage extends it anyway, by A's longer `extension_ms` | B then passes a third cutoff that its own terms would have preceded, so the same default moves there |
| Clear B after A | A's bidders would see B's opened book, and could change its awards by withdrawing. [Built and removed](cancelling-and-postponing.md#why-it-was-removed) |
| Forbid withdrawals after the original cutoff | An amendment or a transfer of the bid's funds has the same effect |

What a rule can give is built: one outage keeps the order of cutoffs with equal `extension_ms`, a halt keeps the order of all that it holds, A's own borrower gets a grace period, and `--refinances` needs no repayment.
