# An update made the quorum depend on a validator without its log

**Found by** an independent model tester. Validator 3 of four lost its disk, `--set-stake 2 0` was applied, and the chain halted for good: the new
quorum needed validator 3, whose `rejoin` needed that quorum.

**Cause.** The ledger's guard knows only of validators that have never started.

**Rejected.** Requiring on the ledger that the next quorum has voted recently. A block holds only a quorum's votes and a standby casts none, so a
leader could block any update.

**Fix.** `validator submit` asks every validator, and refuses if those that answer with a log are a quorum now and none afterwards.

**Cost.** Stake can no longer be moved so that the chain waits for a stopped validator. A program that builds its own update, or endpoints without a quorum, get no check.

**Test.** `an_update_whose_quorum_needs_an_absent_validator_is_not_submitted` in `crates/dalton/tests/cli/validator.rs`.
