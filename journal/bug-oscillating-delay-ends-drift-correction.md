# Delay that oscillates widely ends the drift correction (open)

**Found** by raising the amplitude in an independent model tester's script, while comparing [a rate test](bug-asymmetry-mimics-drift.md) with the code before it.

**Symptom.** Four undisciplined sources have drifted by up to 50 ppm for 40 minutes. One-way delays of 120 ms then oscillate by ±80 ms with a period of 50 s, at a constant round trip.
The corrected clocks end 193 ms apart and stay so at constant delay, both in the mesh and in one run of four processes. In the mesh, ±60 ms spreads them by 196 ms and they then recover. At ±40 ms the spread is 32 ms.

**Cause,** from reading the code. Each abrupt decrease of a one-way delay lowers both [minimum delays](clock-cap.md), also if it only undoes an earlier increase.
The calibrated intervals then prove no more than the hard ones, and undisciplined sources that are so far apart never calibrate again.

**Attempt.** The repaired rate test lowered the minimums only by the largest net shift. It left 179 ms, and was worse at ±40 ms.

**Expected to fail:** `known_issue_delay_that_oscillates_by_80_ms_ends_the_drift_correction`.
