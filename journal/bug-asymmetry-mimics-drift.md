# Asymmetry that mimics drift moves undisciplined clocks (open)

**Found** by reading the promise of 50 ms against the documented limits, and reproduced in the clock's virtual mesh.

**Symptom.** Sources are accurate, but state no error bound within 20 ms. Over 500 s, 100 ms of delay moves from one direction of the paths to the other. A corrected clock is then 99 ms off.

**Cause.** Such sources [widen their caps by calibrated intervals](clock-cap.md), which assume that a one-way delay does not fall unless the round trip does.

## Attempts

The 50 ms is a promise, and drift needs only a spread under the block interval of 150 ms. So I gave up spread for accuracy. The last row widens the cap by hard intervals alone.
The others lower each calibrated minimum delay by at least the given slack.

*Error* is that of the case above. *Spread* is the worst in an hour of up to 50 ppm, on the reference topology, with `f` two-faced liars: 20 seeds of 7 validators and 6 seeds of 16.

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

A source that states a true error bound within 20 ms excludes execution 1, so disciplined sources keep both bounds. The error in the case above is then 26 ms.

## Shifts that are faster than drift

An independent model tester noted that this proof covers only a shift at the rate of drift, and so not the 200 ppm of the symptom. Its script shifts 98 ms at 1,000 ppm, and a clock ends about 80 ms off.
A bound on the rate at which calibrated intervals widen the cap might close those cases. It is untried. At 100 ppm it would conflict with `drift-accelerated.toml`, which drifts by 250 ppm.

**Expected to fail:** `known_issue_shifting_asymmetry_moves_undisciplined_clocks` and `known_issue_asymmetry_that_shifts_faster_than_drift_moves_an_undisciplined_clock`.
