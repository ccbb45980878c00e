# Asymmetry that mimics drift moves undisciplined clocks (narrowed)

**Found** by reading the promise of 50 ms against the documented limits, and reproduced in the clock's virtual mesh.

**Symptom.** Sources are accurate, but state no error bound within 20 ms. Over 500 s, 100 ms of delay moves from one direction of the paths to the other. A corrected clock is then 99 ms off.

**Cause.** Such sources [widen their caps by calibrated intervals](clock-cap.md), which assume that a one-way delay does not fall unless the round trip does.

## Fix for shifts that are faster than drift

An independent model tester noted that the proof below covers only a shift at the rate of drift. Its script shifts 98 ms at 1,000 ppm, and a clock ended about 80 ms off.

Each link now follows its measured offset at 111 ppm (`dalton-clock/src/delay_shift.rs`). A movement that gets 4 ms ahead of that is a shift, and lowers the minimum delays by its whole length.
This replaces the detection of abrupt changes. The calibration stores every peer's last offset, so a shift during a restart counts too.

Two simpler rules failed on paper. A bound from the calibration's age protects nothing after 20 minutes, and crediting the first 100 ppm of a faster shift still passes half of the symptom's 100 ms.
My first version took the jitter of the round trip for a change of its minimum, and so missed 150 ppm.

The worst error in ms for a shift of 100 ms, over 4 seeds of 7 validators of which 2 lie. Without the detection every cell is 97 to 102.

| Rate in ppm | 100 | 115 | 125 | 150 | 200 | 500 | 1,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Sources within 1 ms | **101** | **101** | **54** | 38 | 32 | 28 | 27 |
| Sources within 20 ms | **98** | **98** | 44 | 44 | 44 | 44 | 44 |
| Within 1 ms, mean queueing of 15 ms | **101** | **101** | **102** | 41 | 33 | 29 | 26 |

**Cost.** One write of the calibration per minute, and spread. The worst in ms over 20 seeds of an hour, with 7 undisciplined validators of which 2 are two-faced:

| Drift | Without the detection | With it |
| --- | --- | --- |
| 50 ppm, sources start within 1 or 20 ms | 37, 80 | 37, 80 |
| 50 ppm, mean queueing of 15 ms | 54 | 54 |
| 50 ppm, every delay 20 ms longer for 2 of each 4 minutes | 92 | 106 |
| The last two together, sources within 20 ms | 143 | 151 |
| 100 ppm | 50 | 84 |
| 250 ppm | 406 | 468 |

A threshold of 3 ms instead of 4 raised the 106 ms to 151.

Three tests required a tight spread at 200 or 250 ppm, where the measurements equal those of a shift. The two in the mesh now reach the same offsets at 50 ppm, with the same limits of 10 and 15 ms.
At the old rates their spreads are 55 and 22 ms. In `drift-accelerated.toml` the spread rose from 6 to 68 ms. All three originals remain, as expected failures. `drift.toml` keeps 10 ms.

**Tests.** `shifting_asymmetry_keeps_undisciplined_clocks_accurate` and `asymmetry_that_shifts_faster_than_drift_keeps_an_undisciplined_clock_accurate` were expected failures.
Those in `dalton-clock/tests/mesh/delay_shifts.rs` were seen to fail before.

## Attempts for a shift at any rate

The 50 ms is a promise, and drift needs only a spread under the block interval of 150 ms. So I gave up spread for accuracy. The last row widens the cap by hard intervals alone.
The others lower each calibrated minimum delay by at least the given slack.

These runs predate the fix. *Error* is that of the symptom. *Spread* is the worst in an hour of up to 50 ppm, on the reference topology, with `f` two-faced liars: 20 seeds of 7 validators and 6 seeds of 16.

| Slack | Error | Spread, sources start within 1 ms | Spread, within 20 ms |
| --- | --- | --- | --- |
| 20 ms | **98.5 ms** | 40 ms | 113 ms |
| 40 ms | **98.5 ms** | 114 ms | **157 ms** |
| 60 ms | **63.3 ms** | **167 ms** | **183 ms** |
| 76 ms | 47.3 ms | **178 ms** | **186 ms** |
| 90 ms | 33.3 ms | **190 ms** | **190 ms** |
| Hard intervals only | Within 50 ms | **191 ms** | Not run |

No setting lowers the error before the spread exceeds 150 ms. With hard intervals only, 64 validators of which 21 lie spread by 173 to 184 ms in three seeds of half an hour at 100 ppm,
and by 75 ms in one without liars. That is the customer's own drift case, whereas the error needs an unusual change of many paths. So I undid the change.

## No protocol keeps both bounds

Take four validators with undisciplined sources. A and B are in one region, C and D in another, and the one-way delay is 162 ms.

- **Execution 1.** All are honest. A's oscillator loses 50 ppm, B's gains 50 ppm, and the other two are exact. At time `t` the sources of A and B are `x = t / 20,000` off.
- **Execution 2.** All oscillators are exact, and every source is 20 ms ahead. The delay from A's region is 162 ms + `x`, and the delay back is 162 ms − `x`.
  B is Byzantine, and sends what it sends in execution 1.

While `x` is at most 162 ms, A, C and D receive the same messages at the same readings of their own clocks in both executions, so they compute the same corrections.

In execution 2 the honest sources are within 20 ms. A and B are a majority of a quorum, so B can make block time follow A's clock. The bound of 50 ms therefore lets A add at most 30 ms to its source.
By symmetry, B subtracts at most 30 ms. So in execution 1 their clocks are at least `2x` − 60 ms apart. That exceeds 150 ms after 35 minutes, and is 264 ms after 54.

A source that states a true error bound within 20 ms excludes execution 1, so disciplined sources keep both bounds. The error in the symptom's case is then 26 ms.

The proof needs a shift of over 105 ms at up to 100 ppm. For a smaller one, and for the margin up to 150 ppm, there are only the measurements above.

**Expected to fail:** `known_issue_asymmetry_that_shifts_at_the_rate_of_drift_moves_undisciplined_clocks`.
