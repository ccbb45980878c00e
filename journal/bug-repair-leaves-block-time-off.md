# After a repair of the sources, block time kept their old error

**Found by** an independent model tester, with three scripts on four honest processes.

**Symptoms.** Every source was within 20 ms after a stepped or slewed repair. Block time stayed 0.5 to 15 s behind, and a late bid counted.
In one case the only disciplined validator returned to the true time, and the others convicted it of `clock_skew`.

**Causes.**

- A proven disagreement was held until its peak had decayed at 200 ppm. An adjustment of a source was meant to end it, but was measured from the *last* proof, and had to exceed 20 ms.
- A lifted cap allowed a clock to stay at any distance from every source.
- The new seeded test found a third. A link that is calibrated under a false error bound takes the source's error for asymmetry, and after the repair "proves" that error with the other sign.

**Fix.**

- An adjustment of over 2 ms since the first proof ends a held disagreement (`delay_shifts.rs`).
- Once a source has been adjusted, or a process has restarted, a calibration proves no offset that a symmetric path would not show (`MinimumDelays::allow_symmetry`).
- Whatever lifts the cap, the clock stays in the range of the reachable sources (`clock/source_range.rs`). A deferred move to the cap is bounded by its witnesses too.

**Failed attempt.** The first range was that of the sources of any quorum, plus drift. With honest sources 800 ms apart, liars narrowed it for two validators, which stepped and were convicted.
That limit now tolerates 1.1 s while hard intervals prove a disagreement. The limit at the outermost reachable source has no tolerance, because liars cannot narrow it.

**Cost.** While a time daemon slews all sources faster than 4 ms/s, the clocks follow in one step per second. Undisciplined sources on an asymmetric path prove drift later after a restart.

**What remains.** If one source keeps the old error and the others are over 40 ms apart, the clocks can stay up to 1.1 s plus twice the drift bound away, and approach at 2 ms/s.

A stopped validator also keeps supporting the error that it last showed. With `f` liars besides, that is more than `f` stake, and the clocks approach their repaired sources at 2 ms/s.
The measurements equal those of two wrong sources and a crash, where dropping that support would step the clocks, and a backward step stops commits for its length.
So for wrong sources that are over 2 s slow, the bound of 50 ms requires the step in one execution, and the recovery within 2 s forbids it in the other.
For fast ones no promise forbids it, but stopping one validator for maintenance would then date blocks ahead for good. No fix was built.
`known_issue_byzantine_validator_and_the_last_measurement_of_a_stopped_one_keep_the_old_time` is expected to fail.

**A disagreement outlasted the repair (fixed).** In one of 12,000 new histories, the only disciplined validator was penalized with no liar. The others had recorded a disagreement with a validator that then stopped.
Only a disciplined source cleared such a record, so with two wrong sources it kept the repaired, undisciplined clocks 800 ms off. A movement of the own source by over 40 ms plus drift now clears it too.
`repair_ends_the_disagreement_with_a_stopped_validator` failed before.

**Tests** in `dalton-clock/tests/mesh`: those of `repairs.rs`, and `clocks_are_accurate_10_s_after_the_repair_of_any_source_history`, which draws steps, slews, boots, error bounds, crashes and liars.
11 of the first 1,500 seeds missed the 50 ms before, and none of 3,000 that guided no fix fails now. `anchor_does_not_move_a_clock_with_a_lifted_cap_beyond_the_source_range` expected an error of 700 to 752 ms, and now gets 388.
