# A switch could halt the chain with `f` liars

**Found by** [an independent model check](scheduled-upgrade-check.md), by reading.

**Cause.** The ledger schedules a release that 54 of 64 have staged. The others exit at the switch, so if 21 have only claimed the release, no quorum remains.

**Fix.** `validator submit` and `transaction submit` refuse the update unless every voting validator has staged. `--force` accepts the risk, as for other updates that can halt the chain.

**Rejected.** The same rule in the ledger: one lost or lying validator could then cancel every schedule. A false report equals a true one until the switch, so the ledger must either need all or trust some: `known_issue_no_switch_depends_on_the_reports_of_faulty_validators`.

**A fault of the fix,** which an independent model tester found on processes. The check left a release that too few had staged to the ledger, where a report in flight could reach the threshold first. It now refuses that too, as `an_unusable_or_withdrawn_binary_does_not_count_for_a_switch` shows.

**Test.** `a_validator_without_the_release_loses_nothing_and_catches_up_once_it_is_staged` now expects the refusal first.

**Cost.** An upgrade with a validator down needs `--force`, or its stake set to 0. A program that submits the update itself gets no check.
