# A backward step during a downtime halted the chain after every validator was back

**Found by** an independent model tester, on four honest processes. No release had the bug.

**Symptom.** One validator was down while two sources stepped back by an hour. After its return all four clocks stayed an hour slow, and nothing committed.

**Cause.** Since [the pause was deleted](bug-repair-halts-bare-quorum.md), the three running clocks follow the step. The returning validator aligned to their median.
With two sources on each side, the source range allowed both times.

**First fix** (`advance_past_last_block`). A clock that was over 1.1 s behind the last block stepped to the latest time that the sources of more than `f` stake supported. That left two bugs:

- If the downtime outlasted the step, commits resumed at the stepped time, and the clocks kept it. Release 0.5.0 signed nothing during that downtime, and recovered.
- Another independent model tester restarted four of seven validators with sources repaired by 3 s, while the other three were an hour ahead. To save a wait of 3 s, all clocks jumped by that hour.

**Fix** (`dalton-clock/src/clock/previous_time.rs`). A clock stores its time from before a backward step that the reachable sources could not refute. It returns there once the sources of more than `f` stake have reached that time,
and forgets it once those of a quorum have not. The outcome is then as if the missing validators had been running. Both rules select within the cap and the source range, so accurate sources still bound the error.

The rule of the last block remains for machines that have rebooted. It now needs the *median* to be behind, and a time that passes the last block by less than the wait that it saves.
It also applies only for 3 s after a peer's return. Without that, a new seeded history jumped by 50 s when two wrong sources reached the last block during a wait.

**Failed attempt.** Deleting that rule passed every earlier test, but left the clocks an hour slow if the two sources stepped at a reboot.
The first version checked for that quorum only a second after the step. In one of 6,000 new histories a source jumped meanwhile, one clock returned alone, and its validator was penalized.
Rejected on paper: a returning validator that insists on its stored time, which is wrong after the others have slewed.

**Cost.** After a backward repair that one honest source misses, `f` liars can return the clocks to the old time until a quorum of repaired sources has been reachable. If they show that to one validator only, it is ahead for up to 3 s.
The calibration grows by 25 bytes.

**What remains.** A step is not reversed if it is a slew, or if most of the running machines have rebooted and the downtime exceeds half of the step.

**Tests** in `dalton-clock/tests/mesh/source_changes.rs`, seen to fail before: `returning_validator_reverts_a_backward_step_of_two_sources_after_a_longer_downtime`, `backward_step_is_reverted_after_a_restart_of_every_running_validator`
and `repaired_majority_does_not_step_to_a_minority_that_is_after_the_last_block`.
