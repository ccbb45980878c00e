# Probes showed a stalled chain and a hung disk as healthy

**Found by** an independent model tester. With clocks behind the last block, `/ready` was 200 and the block's age 0 after 30 s without a commit. A validator
whose syncs hung stayed `voting`, so the runbook's next restart halted the chain.

**Cause.** The age was a saturating difference of clock and block time. `is_voting` was the right to vote, and readiness followed the others' commits.

**Fix.** The age is at least the monotonic time since the last commit, for readiness, tip lookups, pruning and the metric. A log entry that waits 10 s makes the
validator unavailable and not voting, with the cause `disk_stalled`, a metric and an alert. `validator list` shows `stalled` for one that is not current.
The age of the oldest withheld vote was rejected as the measure, because an epoch change discards those votes.

**Cost.** None while blocks commit. The 10 s leave room for a disk that is only slow.

**Tests.** `a_stall_shows_while_the_clock_is_behind_the_last_block` and `a_validator_whose_log_does_not_sync_is_neither_ready_nor_voting` in `crates/dalton-node/tests/cluster/operations.rs`.
