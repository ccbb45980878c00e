# A backward step during a restart was never reverted

**Found by** an independent model tester, on seven honest processes. No release had the bug.

**Symptom.** Two of seven validators were down. Three sources stepped back by 3 s while their processes restarted, and the clocks followed. After the two had returned, all clocks stayed 3 s slow.

**Cause.** Only a running clock [recorded its previous time](bug-backward-step-outlasts-downtime.md). The two that had one reverted the step, were outvoted, and forgot it.

**Fix.** The calibration relates the source to the uptime, so a process that finds a step of its source can compute the clock of its predecessor. If its first alignment is behind that clock,
it records the previous time under the same conditions as a running one. After a reboot the result is too early, so it never exceeds the old clock.

**Not tried.** The tester suggested that returning validators record their stored time and that a failed reversal is repeated. That could cover reboots, but each repetition pauses commits, and liars could cause them.

**Cost.** A backward repair across a restart now has the cost of one without a restart: liars can return the clocks to the old time until a quorum of repaired sources has been reachable.

**What remains.** If the three machines reboot, the clocks stay slow: `known_issue_backward_step_at_a_reboot_of_three_of_seven_machines_is_not_reverted`.

**Test.** `backward_step_during_a_restart_is_reverted_when_the_missing_validators_return` in `dalton-clock/tests/mesh/source_changes.rs`. Before the fix, its clocks were 2,973 ms off.

**Still open.** A further independent model tester restarted only the two validators with exact sources across the step, and let the two missing ones return together. All clocks stayed 3 s slow in 6 of 6 runs, as on 0.5.0.
A restarted validator derives a previous time only if its own source has stepped, so four clocks outvote the three that revert. The first test missed it, because its validators return 10 s apart.
No fix was tried. `known_issue_backward_step_during_a_restart_of_the_accurate_validators_is_not_reverted` is expected to fail. In the mesh, 5 of 12 seeds fail if all five restart, and 1 if only those two do.
