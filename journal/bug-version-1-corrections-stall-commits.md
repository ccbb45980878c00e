# Collecting loans of release 0.2.0 beside many waiting auctions stopped commits

An independent model tester found this in the unreleased rules version 3. A dealer owed a bank 2,000 such loans, and both had bids in 900 auctions with a cutoff 100 ms after the maturity.
Commits stopped for up to 8 s, which voided unrelated auctions.

**Cause.** Each collection scans the queue three times and the waiting auctions four times, but counted as one of a block's 512 visits.
[The first fix](bug-unbudgeted-corrections.md) wrongly took that limit as sufficient.

**Fix.** While a later cutoff waits, an attempt to collect adds one visit per 64 queued auctions. No auction waits under earlier rules, so their blocks are unchanged.

**Cost.** With 900 auctions queued and a later one waiting, a block collects 35 such loans instead of 512. Later maturities and the waiting auctions are delayed accordingly.

**Test.** `corrections_for_version_1_loans_use_the_visit_budget`.
