# A validator aborted when it could not write a log line

**Found by** an independent model tester. When a log collector exited, every validator aborted at its next line.

**Cause.** The subscriber reported the failed write with `eprintln!`, which panics. It also wrote on the calling thread, so a reader that blocked stopped consensus.

**Fix.** A thread of `tracing-appender` writes the log, from a bounded queue that drops lines. Turning off the error report would have fixed only the abort.
The thread writes to a duplicate of the descriptor, so that it never holds the lock that a panic message needs.
A tester then found that a stopped validator never exited, because its last message blocked. It now exits 3 s later regardless.

**Cost.** A crash can lose the last queued lines.

**Test.** `a_validator_commits_although_its_log_is_closed_or_blocked` in `crates/dalton/tests/cli/node.rs`.
