# A leap second during a restart steps the clocks

**Found by** an independent model tester, on four honest processes. Release 0.5.0 has the bug.

**Symptom.** One validator is down. Two sources take a leap second, while the process of one of them is stopped. All clocks step by 1 s. They keep a forward step after the fourth validator's return.

**Cause**, from reading. The restarted validator has no measurement of the stopped one, which would [refute the step](bug-leap-second-steps-clocks.md). It aligns to its source, and the others follow the majority.

**Fix.** The calibration now keeps the hard bounds of every measured source, not only of those that disagree. If the source has moved by a leap second against the uptime, the next process restores them and its clock
as if it had run through the step. The rule for running validators then applies unchanged.

**Cost.** 18 bytes per validator in the calibration, in the same layout. A repair by 1 s during a restart is now slewed while a validator is down and another keeps the error, like one without a restart.

**What remains.** A reboot ends the uptime, so a leap second during one is still followed: `known_issue_leap_second_during_a_reboot_steps_clocks_while_a_validator_is_down`.

**Test.** `leap_second_during_a_restart_steps_no_clock_while_a_validator_is_down` in `dalton-clock/tests/mesh/source_changes.rs`: both directions, one to three restarts and 12 seeds. Its first case was an expected failure before.
