# Resubmitting many committed transactions after their expiry was refused as overloaded

**Found by** an independent model tester. On an idle cluster, `/v1/submissions` refused about 135 of 200, and Python left over half of
30,000 undetermined.

**Cause.** The ledger forgets an expired id, so each one needed a search of the stored blocks. Each search counted against the
connection's 64 queries, and loaded its whole block again.

**Fix.** These submissions count against the limit on resubmissions instead. A connection's ids with expiries in one 10 s interval
share one pass, which loads each block once and yields the disk after each block that it finds. If the pass meets a gap, the ids that
it did not find are searched again by exact expiry, so a gap outside an id's lifetime does not leave it undecided.

**Cost.** A search for one id now uses the same code, with a binary search in place of a comparison. That was not measured.

**Tests.** `many_transactions_that_are_resubmitted_after_their_expiry_all_get_their_outcome` failed before the fix.
`one_search_finds_each_block_once_and_reports_a_gap` covers the pass.
