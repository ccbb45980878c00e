# A repair behind an asymmetric path left clocks at the old error

**Found by** an independent model tester, on seven honest processes. Release 0.5.0 has the bug.

**Symptom.** The one-way delays between two regions were 318 and 2 ms. Three undisciplined sources started 158 ms slow, as NTP over that path sets them, and were then stepped to the true time.
Their clocks stayed 158 ms slow, and a late bid counted.

**Cause.** The error cancelled the asymmetry, so the calibration assumed accurate sources and a symmetric path. After the repair it proved an offset between exact sources, which removed the cap.

**Fix** (`delay_shifts.rs`). An adjustment that increases a proven offset lowers the link's minimum delays by as much, unless the hard interval proves a disagreement or both sources have been disciplined.
An adjustment is a movement of over 4 ms within 36 s that both the source and the measured offset show.

**Cost.** A faulty step of an undisciplined source by less than a one-way delay has the same measurements, so its own clock now follows it.

The first window was 10 s, which missed slews of under 400 ppm. A longer one alone changed nothing, because the link restored its best calibration every 10 s. That now subtracts the adjustments too.

**What remains.** A slower slew than 111 ppm has the measurements of two sources whose frequencies are set 50 ppm off, so the [proof for shifting asymmetry](bug-asymmetry-mimics-drift.md#no-clock-correction-keeps-both-bounds) covers it.
`known_issue_slow_repair_behind_an_asymmetric_path_leaves_clocks_off` now slews at 50 ppm, and is expected to fail.

**Test.** `clocks_follow_a_repair_of_sources_behind_an_asymmetric_path` in `dalton-clock/tests/mesh/cap.rs` failed before. It covers steps and slews down to 125 ppm, in both directions.
