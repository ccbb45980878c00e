# Two route changes passed the gap check

**Found by** an independent model tester, on seven honest processes. Release 0.5.0 has the bug.

**Symptom.** With exact, undisciplined sources, one direction's delay grew from 160 to 318 ms across a restart. Across another, 18 s later, the other direction's fell to 2 ms.
Three clocks were 150 ms slow, and a late bid counted.

**Cause.** The [gap check](bug-shifted-asymmetry-after-restart.md) compared with the last interval before the gap. The first change had widened that interval, so it contained the false offset.

**Fix** (`gap_check.rs`). The check keeps an earlier interval while that, widened by 200 ppm of its age, is narrower than the current one and consistent with it.

That alone let the false proof of 118 ms pass after about 6 minutes. Drift moves both ends of the wider interval, so the earlier one now ages only by the movement of those ends.

**What remains.** Delays that vary by over 70 ms between the two changes let it age at the full rate.
Discarding the calibration whenever a round trip shrinks across a gap was rejected without a trial: congestion before an outage would then erase a true proof of drift.

**Test.** `route_changes_at_two_restarts_lift_no_cap` in `dalton-clock/tests/mesh/cap.rs` failed before. Its changes are up to 10 hours apart.
