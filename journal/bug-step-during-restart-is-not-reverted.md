# A backward step during a restart was never reverted

**Found by** an independent model tester, on seven honest processes. No release had the bug.

**Symptom.** Two of seven validators were down. Three sources stepped back by 3 s while their processes restarted, and the clocks followed. After the two had returned, all clocks stayed 3 s slow.

**Cause.** Only a running clock [recorded its previous time](bug-backward-step-outlasts-downtime.md). The two that had one reverted the step, were outvoted, and forgot it.

**Fix.** The calibration relates the source to the uptime, so a process that finds a step of its source can compute the clock of its predecessor. If its first alignment is behind that clock,
it records the previous time under the same conditions as a running one. After a reboot the result is too early, so it never exceeds the old clock.

**Not tried.** The tester suggested that returning validators record their stored time and that a failed reversal is repeated. That could cover reboots, but each repetition pauses commits, and liars could cause them.

**Cost.** A backward repair across a restart now has the cost of one without a restart: liars can return the clocks to the old time until a quorum of repaired sources has been reachable.

**Test.** `backward_step_during_a_restart_is_reverted_when_the_missing_validators_return` in `dalton-clock/tests/mesh/source_changes.rs`. Before the fix, its clocks were 2,973 ms off.

## Reboots, and restarts of the accurate validators

If the three machines rebooted, the clocks still stayed slow. A further independent model tester restarted only the two validators with exact sources across the step, and let the two missing ones return together. All clocks stayed 3 s slow in 6 of 6 runs, as on 0.5.0.
A restarted validator derives a previous time only if its own source has stepped, so four clocks outvote the three that revert. The first test missed it, because its validators return 10 s apart.

**Fix** (`dalton-clock/src/clock/undecided_time.rs`). Each of these validators has lost the previous time, but it knows that it aligned while the missing stake could have decided otherwise. It says so in its probes.
Once more than `f` stake does, and the sources of a majority are provably ahead, every clock steps to them. The state ends when so many sources confirm the time that no such majority is possible.

**Rejected on paper.** A step whenever a majority of the sources is ahead would also follow a fault of four of seven sources, which running clocks refuse. A step by each undecided clock alone would date a single rebooted validator's votes ahead, and get it penalized.

**Cost.** No byte on the wire. If over `f` stake starts while validators are down and the sources disagree, a majority of sources that are ahead is now followed at once instead of at 2 ms/s, also if it is wrong.

**What remains.** With half of the sources on each side, rebooted machines have no evidence for either time.

**Tests.** `backward_step_at_a_reboot_is_reverted_when_a_majority_of_accurate_sources_runs` and `backward_step_during_a_restart_of_the_accurate_validators_is_reverted`, which extend two expected failures.
