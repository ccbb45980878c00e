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

## No clock correction keeps both bounds

Take four validators with undisciplined sources. A and B are in one region, C and D in another, and the one-way delay is 162 ms.

- **Execution 1.** All are honest. A's oscillator loses 50 ppm, B's gains 50 ppm, and the other two are exact. At time `t` the sources of A and B are `x = t / 20,000` off.
- **Execution 2.** All oscillators are exact, and every source is 20 ms ahead. The delay from A's region is 162 ms + `x`, and the delay back is 162 ms − `x`.
  B is Byzantine, and sends what it sends in execution 1.

While `x` is at most 162 ms, A, C and D receive the same messages at the same readings of their own clocks in both executions, so they compute the same corrections.

In execution 2 the honest sources are within 20 ms. A bound of 50 ms on each corrected clock therefore lets A add at most 30 ms to its source.
By symmetry, B subtracts at most 30 ms. So in execution 1 their clocks are at least `2x` − 60 ms apart. That exceeds 150 ms after 35 minutes, and is 264 ms after 54.

**What that does not prove.** It bounds corrected clocks, not block time. Its first version claimed that A and B, as a majority of a quorum, make block time follow A's clock.
An independent model reviewer rejected that step: the block also needs a vote of C or D, which hold the median honest reading. Whether block time can keep its bound with such a spread is open.

A source that states a true error bound within 20 ms excludes execution 1, so disciplined sources keep both bounds. The error in the case above is then 26 ms.

## Shifts that are faster than drift

An independent model tester noted that this proof covers only a shift at the rate of drift, and so not the 200 ppm of the symptom. Its script shifts 98 ms at 1,000 ppm, and a clock ends about 80 ms off.

**A rate test, built and undone.** Each link followed its measured offset at 111 ppm. A movement that got 4 ms ahead of that counted as a shift, and lowered both minimum delays by its whole length.
For a shift of 100 ms at 150 to 1,000 ppm, the worst error fell from about 100 ms to 44 ms. The spread in `drift-accelerated.toml` rose from 6 to 68 ms.

An independent model tester then broke it on four honest processes:

| Trigger | Effect | Cause |
| --- | --- | --- |
| Drift of ±50 ppm, an outage of 40 minutes, then 120 ms of queueing for 5 s | Clocks stayed 194 ms apart | The first, wide sample used up the outage's drift allowance |
| The same drift, and one-way delays that oscillate by ±10 ms | Clocks were 170 ms apart after 200 s, and stayed apart | A movement that undid the last one also lowered the minimums |
| A shift at 200 ppm, while time daemons compensate oscillators of ±50 ppm | A clock was still 100 ms off | A source's slew was added to the tolerated rate |

**A repair, built and not kept.** It tracked an interval of offsets, so that a wide sample kept the allowance, and lowered the minimums only by the largest net shift.
It also always credited a source's slew, which was not tested. Spreads in the mesh, in ms:

| Case | No rate test | Rate test | Repaired |
| --- | --- | --- | --- |
| Queueing after an outage | Under 50 | **193** | Under 50 |
| Oscillation by ±10 ms | 12 | **212** | 12 |
| Oscillation by ±40 ms | 32 | **227** | **160** |
| 400 seeds of random faults: mean and worst of each hour's largest spread | 20, 131 | 70, **208** | 21, 104 |
| Of those, seeds over 150 ms | 0 | 12 | 0 |
| Seeds over 10 ms worse, and better, than with no rate test | | 310, 3 | 57, 49 |

The random faults are outages, reboots, queueing, route changes and oscillation by up to 12 ms, under drift of up to 50 ppm. The repair equals the code without a rate test there.
But a detected shift widens the calibrated interval, which then proves less of the real drift, so a larger oscillation exceeds the block interval. It also missed a gradual decrease of one delay
20 minutes after an increase of the other, which the rate test had caught.

**Two more variants, built and not kept.** The first lowers only the minimum of the direction that became faster, by the largest net shift. The second moves both minimums
with each shift, one down and one up, so the interval keeps its width. Both pass the two expected failures below. Neither had the repair for queueing after an outage. Spreads in ms:

| Case | No rate test | Lower one minimum | Move both |
| --- | --- | --- | --- |
| Oscillation by ±10 ms for 350 s, after 40 minutes of drift | 12 | 12 | 12 |
| The same by ±40 ms | 32 | **160** | 32 |
| Oscillation by ±10 ms throughout 58 minutes of drift | 12 | **212** | **196** |

The last row is a flaw of the rate test itself. A fast movement counts as a shift with its whole length, including the drift meanwhile, so constant movement hides all drift.

**Counting only the excess over 111 ppm, built and not kept.** Each link summed the signed excess of every 10 s, and lowered both minimums by that sum. The shift at 1,000 ppm then passed, and the one at 200 ppm still left a clock 98.5 ms off.
Nine other tests failed. Under true drift, the spread rose to 193 ms after an outage that ends with queueing, and as much while delays oscillate.

**The proof also covers a fast shift, once it has lasted.** Let execution 2 move the delays at once by `x`. In execution 1, let them move by `x` at the same moment, and return at the rate at which the sources drift.
The messages are again the same. After `20,000 x`, execution 1 has its original delays and the whole drift. So a rate test can only postpone the error, or lose the spread.

**Tests.** Each passing test in `dalton-clock/tests/mesh/mixed_faults.rs` was seen to fail with the rate test or one of these variants. The sweep there runs the first 40 seeds.

**Expected to fail:** `known_issue_shifting_asymmetry_moves_undisciplined_clocks` and `known_issue_asymmetry_that_shifts_faster_than_drift_moves_an_undisciplined_clock`.
