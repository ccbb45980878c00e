# A leap second during a restart steps the clocks

**Found by** an independent model tester, on four honest processes. Release 0.5.0 has the bug. It is open.

**Symptom.** One validator is down. Two sources take a leap second, while the process of one of them is stopped. All clocks step by 1 s. They keep a forward step after the fourth validator's return.

**Cause**, from reading. The restarted validator has no measurement of the stopped one, which would [refute the step](bug-leap-second-steps-clocks.md). It aligns to its source, and the others follow the majority.

**No fix was tried.** The calibration keeps hard bounds only for sources that disagree. A fix must store those of the agreeing sources too, and apply them across a step of 1 s without a reboot.

**Test.** `known_issue_leap_second_during_a_restart_steps_clocks_while_a_validator_is_down` in `dalton-clock/tests/mesh/source_changes.rs`.
