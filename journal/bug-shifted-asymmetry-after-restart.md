# A restored calibration took a shift of asymmetry for a source error

**Found by** an independent model tester, with a script on seven honest processes.

**Symptom.** The sources were exact but undisciplined. Across a restart, the one-way delays between two regions changed from 160 and 160 ms to 2 and 318 ms.
Three clocks stepped to 158 ms behind, and a bid that was sent 35 ms late counted.

**Cause.** A running link sees such a shift as a decrease of one delay. After a restart or an outage it has no earlier bounds, the round trip is unchanged, and the calibrated interval moves by the whole shift.

**Fix** (`dalton-clock/src/gap_check.rs`). For 10 s after any gap in its measurements, a link's calibration may prove only what it did before, plus 200 ppm of the gap. Otherwise it is discarded.
Calibration version 5 stores each link's last interval for that. Limiting the proof to the chain's drift bound was rejected without a trial: it would protect only a young chain.

**Cost.** The calibration is written once a minute, also while the sources agree. Release 0.5.0 ignores the new version with a warning, and measures again.
A source that steps during a gap, by less than the hard intervals prove, keeps its clock capped to it.

**What remains.** A shift of under 200 ppm of the gap passes, and so does [one that is gradual on a running link](bug-asymmetry-mimics-drift.md).
[Changes of one direction at a time](bug-two-route-changes-admit-late-bid.md) passed too.

**Test.** `asymmetry_that_shifts_during_a_restart_or_an_outage_lifts_no_cap` in `dalton-clock/tests/mesh/cap.rs`.
