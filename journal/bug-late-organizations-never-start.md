# The runbook's `--join` kept a new chain from starting

**Found by** an independent model tester. Two of four organizations "came later" and used `--join` before block 1, and nothing committed.

**Cause.** `--join` votes only after a `rejoin`, which needs a quorum of the others. That is right, because it cannot know that the validator has never voted. The runbook was wrong.

**Fix.** The step now says `--new-chain` until the first block, after which that option is refused.

**Test.** `organizations_that_come_before_the_first_block_start_with_new_chain` in `crates/dalton/tests/cli/validator.rs` runs the corrected step. No code changed, so it also passes without the fix.
