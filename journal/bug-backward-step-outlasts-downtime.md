# A backward step during a downtime halted the chain after every validator was back

**Found by** an independent model tester, on four honest processes. No release had the bug.

**Symptom.** One validator was down while two sources stepped back by an hour. After its return all four clocks stayed an hour slow, and nothing committed.

**Cause.** Since [the pause was deleted](bug-repair-halts-bare-quorum.md), the three running clocks follow the step. The returning validator aligned to their median.
With two sources on each side, the source range allowed both times.

**Fix** (`advance_past_last_block`). If a clock or the median is over 1.1 s behind the last block, the clock steps to the latest time that the sources of more than `f` stake support, provided that this ends the halt.
One of those sources is honest, so the rule never applies to a time that no honest source has. It selects within the cap and the source range, and widens neither.

**Cost.** After a backward repair that one honest source misses, `f` liars can return the clocks to the old time, and commits continue there.

**What remains.** If the downtime outlasts the step, commits resume at the stepped time, and the clocks keep it after the return. The last block then favors neither half.
Remembering the time before the step was considered and not built: one wrong source and a liar could send a single clock forward on a running chain, where its votes would convict it.
`known_issue_backward_step_of_two_sources_persists_after_a_longer_downtime` is expected to fail. Release 0.5.0 signed nothing during that downtime, and recovered.

**Test.** `returning_validator_reverts_a_backward_step_of_two_sources_that_halts_commits` in `dalton-clock/tests/mesh/source_changes.rs` failed before.
