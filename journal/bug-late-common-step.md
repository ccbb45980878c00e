# Clocks were briefly 281 ms apart in one random history

**Found by** seed 109223 of `connected_clocks_agree_10_s_after_any_source_history`, the only failure left in 41,000 seeds.

**Cause.** One of four sources stays 358 ms ahead, and the clocks are near it. That offset is at the limit of what the longest links prove, so 25 s later one proof lapses and the caps return.
Each clock steps back by 290 ms at its own next evaluation, as in any common step. For 750 ms two have stepped and two have not.

**No fix.** No promise is broken: one honest source is wrong, nobody is penalized, and the split plus the step is about 1 s. The test assumes that no step happens 10 s after the last change of a source.
Clocks cannot step at one instant, so a faster reaction would shorten the split and still fail that test. The test is unchanged, and this seed is outside its range in CI.

**Cost.** None.

**Test.** `late_common_step_splits_the_clocks_for_at_most_one_evaluation_interval` bounds the split of that seed by 1 s.
