# Delay that oscillates widely ended the drift correction

**Found** by raising the amplitude in an independent model tester's script, while comparing [a rate test](bug-asymmetry-mimics-drift.md) with the code before it.

**Symptom.** Four undisciplined sources have drifted by up to 50 ppm for 40 minutes. One-way delays of 120 ms then oscillate by ±80 ms with a period of 50 s, at a constant round trip.
The corrected clocks end 193 ms apart and stay so at constant delay, both in the mesh and in one run of four processes. In the mesh, ±60 ms spreads them by 196 ms and they then recover. At ±40 ms the spread is 32 ms.

**Cause,** from reading the code. Each abrupt decrease of a one-way delay lowers both [minimum delays](clock-cap.md), also if it only undoes an earlier increase.
The calibrated intervals then prove no more than the hard ones, and undisciplined sources that are so far apart never calibrate again.

**Attempt.** The repaired rate test lowered the minimums only by the largest net shift. It left 179 ms, and was worse at ±40 ms.

## Fix

That cause was half of it. A sweep of 80 cases showed the rest: sine, square and two sawtooth waves of ±60 to ±110 ms, with periods of 10 to 350 s, for 700 s after 0 to 40 minutes of drift.
In each trough the proof of disagreement lapsed, the cap returned, and the clock stepped to its source. An oscillation *before* the sources disagreed also prevented the later proof.

The earlier rate tests delayed the *start* of a proof, and so hid drift. These two rules only keep evidence:

- **Hysteresis.** A proof starts a disagreement. It ends when a source moves by over 20 ms against its monotonic clock, both are disciplined, or the peak of the estimates, which decays at 200 ppm, is within 40 ms.
- **Restoration.** A link keeps its best calibration, and sums the movements of over 4 ms in 10 s with their signs. That calibration, lowered by the sum, replaces a worse one. A lasting shift therefore still lowers the minimums for good.

| Rules | Worst spread until the hour ends | Cases over 150 ms during the oscillation | After it |
| --- | --- | --- | --- |
| Neither | 262 ms | 22 | 49 |
| Restoration | 262 ms | 19 | 17 |
| Hysteresis | 193 ms | 0 | 9 |
| Both | 147 ms | 0 | 0 |

The symptom's case has 42 ms. The worst is a square wave from the start, after which the drift is proven late.
In 300 new seeds of random faults, the hour's largest spread had a mean of 12 ms and a maximum of 44 ms.

**Cost.** A false proof lasts longer too. With accurate, undisciplined sources under 20 of those waves, the spread rose by at most 1 ms and the later error by at most 5 ms, and the worst error stayed 26 ms.
Neither rule's state is stored, so a restart during an oscillation keeps the lowered minimums. A shift as slow as drift remains [impossible to tell from it](bug-asymmetry-mimics-drift.md).

**Tests**, seen to fail before: `delay_that_oscillates_by_80_ms_preserves_the_drift_correction` and `no_waveform_of_the_delay_ends_the_drift_correction`.
