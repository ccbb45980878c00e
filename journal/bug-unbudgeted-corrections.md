# Corrections of provisional limits stopped commits

An independent model tester found this in the unreleased rules version 3. A dealer borrowed from 4,000 lenders and had bids in 900 auctions with a later cutoff. Commits stopped for up to 4 s, which voided unrelated auctions.

**Cause.** Each lender's award was a separate credit to the dealer, and each credit scanned the waiting auctions and the queue. No budget counted those scans.

**Fix.** A borrowing auctioneer gets one credit per auction and block. The remaining scans count in the budgets of settlement and collection, as one bidder or step per 64 queued auctions.
The scans for loans of rules version 1 needed [a second fix](bug-version-1-corrections-stall-commits.md).

**Cost.** With 900 auctions queued and a later one waiting, a block settles about 137 borrowing bidders instead of 2,048, and pays about 187 loans instead of 512.

**Test.** `corrections_use_the_budgets_and_a_borrowing_auctioneer_needs_one_per_block`.
