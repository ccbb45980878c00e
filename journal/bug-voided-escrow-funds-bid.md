# A voided auction's escrow funded a bid with the same cutoff

An independent model tester found that, after an outage, a bid without funds was awarded if its bidder's voided auction had the same cutoff and a lower id. Release 0.3.0 has the bug too.

**Cause.** The closing block returned the escrow at once, before it fixed the funds in the other books of that cutoff.

**Fix.** Rules version 3 returns the escrows after all books of the cutoff, and before those of the next. It has no cost.

**Test.** `escrow_of_a_voided_auction_funds_only_bids_with_a_later_cutoff`.
