# `testnet start` failed after a validator's removal

**Found by** an independent model tester.

**Cause.** The command started every genesis validator. The removed one exited, which failed the start and stopped the others.

**Fix.** It reads the longest list of configuration proofs in the data directories, and skips a validator whose index was vacated, unless the same key has it again. It costs nothing.

**Test.** `a_testnet_resumes_after_a_removal` in `crates/dalton/tests/cli/validator.rs`.
