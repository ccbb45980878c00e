# A leap second on half of the sources stepped corrected clocks

**Found by** an independent model tester, with a script on four processes.

**Symptoms.** Two of four sources stepped back by 1 s, and another validator was stopped 4 s later. Both clocks then stepped by -975 ms, and a
bid that was sent 600 ms late counted. A forward step moved half of the clocks at once, without any fault.

**Causes.**

- The cap of a disciplined source was lifted only by peers with a fresh link. With one of them down, the cap returned and forced a step.
- After a forward jump a validator assumes that its monotonic clock stopped, and claims the later time. Half of the stake made that the median.
  The existing test stepped only backward, with 64 validators that all stayed up.

**Fix** (`dalton-clock/src/clock/source_steps.rs`).

- A move to the cap is deferred while the last source measurements of more than `f` stake contradict it. They are held against the monotonic clock, so
  a repair of the own source ends the contradiction. The clock may only approach its source, and tells its peers of the dispute, for one that restarts.
- Synchronized peers with more than `f` stake that are provably behind a claimed jump refute it.

Keeping the cap removed, as for undisciplined sources, was rejected without a trial: one stale record and `f` liars could then move a clock by any distance.

**Cost.** If the sources of more than `f` stake are wrong when they were last seen, counting liars, a clock approaches a repaired source at 2 ms per second for up to an hour instead of stepping.

**What remains.** If at most `f` running stake has a source that did not step forward, the measurements equal those of a pause in which that stake lies, and the clocks step.
The measurements are not stored, so the clocks also step if every stepped validator restarts while the other witness is down.

**Tests** in `dalton-clock/tests/mesh/faults.rs`, each seen to fail before the fix: `forward_leap_second_on_half_of_the_sources_steps_no_clock`,
`validator_that_stops_after_a_leap_second_causes_no_step` and `restart_and_partition_after_a_leap_second_keep_the_time_while_a_validator_is_down`.
`clocks_follow_a_repair_of_all_sources_while_a_validator_is_down` guards the opposite case.

**Expected to fail**, for what remains: `known_issue_forward_leap_second_steps_clocks_while_a_validator_is_down` and
`known_issue_restart_of_all_stepped_validators_after_a_leap_second_moves_clocks`.
