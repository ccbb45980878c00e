# One block voided a book of any size

**Found** by reading, after [the closing budget](bug-closing-budget.md). The block that voids an auction with hundreds of thousands of bidders is slow, and can make another close `missed`.

**Cause.** The budget of 2,048 bidders was checked only between auctions, and a recovery had none.

**Fix.** Under rules version 5 an opening timeout, arrears and lost shares have one budget per block. A book that fits is voided at once. A larger one stays queued as `Resolution::Voiding`,
and gets what each block leaves of the budget. The new variant extends the encoding of the former `Option<Settlement>`, so earlier snapshots keep their bytes.

**Cost.** A large voided book holds money for a block per 2,048 bidders, as its settlement would. Auctions that share its lenders wait for it.

**Tests.** `one_block_releases_a_bounded_number_of_voided_bidders_and_a_small_book_first` replaces the expected failure, and `rules_version_4_voids_a_large_book_in_one_block` keeps the former rule.

**Open.** Clearing still reads and sorts a whole book in one block. An earlier attempt spread the reading, but the sort of 520,000 bidders still took 229 ms.
`known_issue_one_block_clears_a_book_of_any_size` is expected to fail.
