# The split rule missed clocks that sign nothing, and trapped an accurate one

**Found by** the seeded source histories. No release had the rule.

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 971, and 3 of 5,000 new ones | After most sources moved by minutes, commits waited for up to 22 s | A clock far ahead of the last block signs nothing while peers may be attesting. Those peers stayed behind, because only signing clocks counted toward a split | After 3 s, all reachable clocks count |
| 66,652 | The only accurate validator was penalized, with no liar | Five of seven clocks agreed. The other two saw a split, which confined them to the trimmed range of the sources | There is no split while any quorum agrees |

The 3 s exceed the time in which a starting validator aligns, so a restart causes no split. Counting all clocks for the detection alone left two of the seeds failing: the step still went to the median of the signing ones.

**Cost.** One pass over the peers per peer, only while no quorum is near the own clock.

**Tests** in `dalton-clock/tests/mesh/source_histories.rs`: `clocks_join_a_majority_that_signs_nothing` and `accurate_validator_joins_a_quorum_that_agrees_without_it`. Each failed without its fix.
