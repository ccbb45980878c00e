# A cap that widens only by proven offsets

Release 0.2.0 lifted the 25 ms cap once sources had drifted 10 ms apart. Accurate sources can do
that, and an asymmetric path then put block time 105 ms off. Figures are from the virtual mesh in
`crates/dalton-clock/tests/mesh` unless they name a scenario.

## Calibrated minimum delays

Hard intervals alone keep the promise, but [had penalized honest validators](clock-correction.md)
under drift. Error bounds supply what was missing: while both sources are known to be accurate, a
one-way delay can be measured. Spread / error in ms, 64 validators of which 21 are Byzantine, worst
of three seeds over an hour. The 0.2.0 column is from that earlier entry.

| Sources, attack | 0.2.0 | Calibrated (chosen) |
| --- | --- | --- |
| 5 ppm, 200 ms asymmetry | 101 / **105** | 79 / 43 |
| Within 20 ms, 200 ms asymmetry | 61 / 44 | 76 / 44 |
| 50 ppm, 2 s ahead | 1.7 / 94 | 1.7 / 94 |
| 50 ppm, equivocating and steering | 4.5 / 94 | 21 / 94 |
| Within 20 ms and 50 ppm, the same | 17 / 83 | 78 / 92 |

The promise costs spread between undisciplined sources. With 7 validators that state no bound, the
worst of 40 seeds was 124 ms. None had a penalty, but above 100 ms that is an observation, not a proof.

Lowering the minimums when the round trip falls is not enough. If one direction slows by 200 ms and
the other speeds up a minute later, the round trip never falls below its calibrated value, and the
error was 101 ms. The link's estimate jumps at that moment, so a jump lowers the minimums too.

## Centering the anchor

With only the new cap, two drift tests missed their spread limits: 13.0 ms against 10, and 17.5
against 15. Byzantine reports put the median at the fastest honest source, and the others could
follow only 25 ms until 40 ms was proven. Moving the anchor toward the middle of the undisputed
sources met both limits. I rejected a plain trimmed midpoint on paper: one wrong honest source and the
Byzantine reports would move it without limit. So the move is at most 20 ms.

## Holdover

The ledger allows a silent validator 200 ppm, but Byzantine reports can slew the cluster at 2,000 ppm.
In `holdover.toml` a returning validator was 299 ms ahead and was penalized. A larger allowance
would not help a validator that has no quorum but is still measured by a majority, which a mesh test
shows is convicted too. So it stops signing after 10 s. Recovery with 64 validators:

| Outage | 0.2.0 | Now |
| --- | --- | --- |
| 60 s, 21 still down | 1.51 s | 1.67 s |
| 600 s at 50 ppm, 21 still down | 1.53 s | 1.67 s |
| `no-quorum-2min.toml` | 0.54 s | 0.84 and 0.92 s, in two builds |

Disciplined sources are exempt, so a well-run cluster does not pay this.

The rule assumes that a quorum of answers shows a validator the cluster's time. Byzantine answers need not, so the
[skew limit](skew-limit.md) now covers drift.

## The raw clock

I preloaded a `clock_gettime` that slews `CLOCK_MONOTONIC` and `CLOCK_REALTIME` by 83,333 ppm for 12 s
into one of four processes. A peer measured its corrected clock up to 89 ms ahead with 0.2.0, and
within 0.12 ms now. On the raw clock a slew looks like repeated stops of the monotonic clock, and in
the mesh the validator kept discarding its probes. The recent slew rate is now subtracted first.
Linux has no timers on the raw clock, so a thread sleeps eight ninths of the remaining time and reads it again.

The systemd unit waits 60 s for a bound of 20 ms and then starts anyway. Waiting without limit would
let an outage of the time servers halt the chain after a power loss.

## Cold start

With sources over ±300 ms, 64 validators started 42 ms apart: each accepted a median that was
uncertain by 50 ms. Requiring 10 ms at a start with a lifted cap gives 1.7 to 2.4 ms in three seeds.

## The sweep

My first generator drew uniformly, and the old rule passed its 24 seeds. With a third of the draws at
the maximum, and more undisciplined sources, the old rule fails 3 of 24, by up to 114 ms.

Seeds 1,000,000 to 1,000,999 then had two reports of `time_error_max_ms` over 50, neither a violation of `time_accuracy`:

- 138 ms. A discipline step of 6.4 ms crossed a validator's cap, so it waited 400 ms for probes and
  voted late. It now steps to the cap and keeps signing.
- 75 ms, only with the restart of one of four validators, beside a Byzantine one. That figure counts a
  late, correct reading as error. The sweep now compares every honest time vote with the reference
  instead, and applies the figure only to runs without an outage.

Seeds 2,000,000 to 2,000,999 guided no fix and all pass, with a largest error of 45.5 ms.
