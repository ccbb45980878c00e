# An update made the quorum depend on a validator without its log

**Found by** an independent model tester. Validator 3 of four lost its disk, `--set-stake 2 0` was applied, and the chain halted for good: the new
quorum needed validator 3, whose `rejoin` needed that quorum.

**Cause.** The ledger's guard knows only of validators that have never started.

**Rejected.** Requiring on the ledger that the next quorum has voted recently. A block holds only a quorum's votes and a standby casts none, so a
leader could block any update.

**Fix.** `validator submit` asks every validator, and refuses if those that answer with a log are a quorum now and none afterwards.

A second tester halted the chain again with a validator whose disk hung: it answered, so it counted. Validators now report whether their log syncs and they hear a quorum.
`is_available` was too strict for that, because a validator with a nearly full disk still votes. And where the command reached no quorum, `--force` also overrode a
validator that was visibly rejoining. It now covers only unreachable ones.

**Cost.** Stake can no longer be moved so that the chain waits for a stopped validator. A program that builds its own update gets no check.

**Test.** `an_update_whose_quorum_needs_an_absent_validator_is_not_submitted` in `crates/dalton/tests/cli/validator.rs`, `force_permits_no_quorum_that_needs_a_rejoining_validator`,
and the test of a stalled disk in `crates/dalton-node/tests/cluster/operations.rs`.
