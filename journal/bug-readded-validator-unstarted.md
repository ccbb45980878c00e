# A validator that was added again counted as never started

An independent model tester removed a validator, added it again, and started it on its old data directory. It voted, but after another validator failed,
`--set-stake 0 0` gave `invalid_configuration`.

**Cause.** The ledger counts an added validator's stake toward a future quorum only after its first `Rejoin`. A validator with a log never sent one.

**Rejected.** Counting a time vote or a clock report as the start. A validator without a log sends both before it may vote, so an update could then halt the chain.

**Fix.** A validator also sends `Rejoin` while its ledger counts it as unstarted. That costs one epoch change, and changes no rule.

**Test.** `a_validator_that_is_added_again_with_its_log_counts_as_started`.
