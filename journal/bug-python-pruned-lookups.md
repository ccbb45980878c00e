# After pruning, Python decided none of 10,000 resubmissions, and no absent settlement

**Found** by independent model testers, with healthy archives: 10,000 `Undetermined`, and `UnavailableError` from `get_settlement` of an
account without a bid.

**Cause.** Each copy of a submission looked up every id at its validator, while the resend policy started further copies. The archives came
only after that. A null settlement counted only with the stake of validators, which answered `not_retained`.

**Fix.** Sending only sets overdue transactions aside. One search per call then decides them id by id, latest expiry first, and sends all
earlier ones to the archives once one is pruned. A reply that certifies some transactions and refuses others as `overloaded` leads to a
resend, not to a lookup per id. An archive's null settlement is not trusted: the client reads the auction's verified blocks backwards
until it has seen `bidder_count` settlements.

**Cost.** A null settlement after pruning downloads all settlements of the auction.

**Tests.** `test_large_pruned_resubmission_needs_few_lookups_at_validators`, `test_blocks_decide_a_settlement_that_an_archive_denies`.
