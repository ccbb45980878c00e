# Clock correction

Honest validators must read their clocks at the same instant and near the true time, although a
third of their peers lie, paths are asymmetric and sources drift. All figures come from the virtual
mesh in `crates/dalton-clock/tests/mesh`, which runs the production clock and ledger. "Without X"
means that I removed that one rule and ran the same seeds.

## Filter the monotonic offset, not the corrected one

The obvious filter keeps the minimum-delay sample of the peer's corrected offset. But both corrected
clocks slew and step, so old samples are wrong, and one sample must be lucky in both directions.
The offset between two monotonic clocks only drifts. So a link intersects four seconds of bounds on
that offset, which takes the minimum of each direction separately, and reads the peer's other
clocks from its latest probe. With queueing delays that average 15 ms on every probe, sources within
20 ms and 21 liars, the spread stays under 10 ms.

Monotonic times mean nothing across a restart or a suspension, and an honest peer may echo a probe
from before one. That would give a false hard interval, so probes carry a session number.

## Continuity across a delay change

A threshold on the change in round trip passes a slow ramp, and turns noise into a random walk. I
rejected it on paper. Instead the estimate follows only the movement that both bounds share, and the
inferred asymmetry is limited to half the round trip's excess over its floor. With 200 ms added to
one direction, at once or at 0.5 ms per second, spread stays under 10 ms and error under 15 ms.
Without the rule the test fails. The same delay from the start cannot be seen, and gives 61 ms of
spread and 44 ms of error.

Drift evidence needs no such state: it is the change in the midpoint since a baseline, less half the
change in the round trip.

## The first step cannot trust a bare quorum

The starting design stepped as soon as a quorum had replied. Counterexample: a validator restarts
with its source an hour off, and 21 liars that agree with it reply first. They and it are 22 of 43.
It signed time that was 3,600,000 ms off. With 7 validators, a source that jumped by 1 s gave 974 ms.

Now an alignment is immediate only if the missing validators could not move the median of *all* by
over 50 ms, and the cap does not forbid the result. Otherwise it waits for them, up to 1 s. The same
cases stay within 5 ms (10 ms of spread for the jump). Agreeing honest validators wait for nothing.

## The drift rule split the cluster

The starting design lifted a validator's cap when more than `f` stake of sources disagreed with its
own. The Python model draws drift uniformly for 43 honest validators, where that works. My one-hour
test of small sets failed at once, with a spread of 228 ms.

Counterexample for 64: 22 honest sources drift at -50 ppm and 21 at +50 ppm, and the liars deny all
drift. Each of the 22 sees only 21 disagree, so it stays capped to its source. The 21 and the liars
are a majority, so the anchor follows them. After an hour the spread was **326 ms, and all 43 honest
validators were penalized**, by drift alone.

The 22 cannot lift their caps: to them this looks exactly like 21 liars and perfect sources. So the
others must follow them. Two rules do that:

1. A report says whether its source is *disputed*. If more than `f` stake is not, the anchor is kept
   between the two `f + 1` quantiles of those reports.
2. Liars can dispute all but 5 of the 22, which leaves too few for rule 1 (336 ms, 29 penalized). So
   a peer that says it is disputed counts like one that disagrees. That is sound, because an honest
   disputed peer proves that two honest sources disagree. A lifted cap is not advertised, only a
   dispute, so the state cannot sustain itself.

A validator that stays capped now has more than `f` stake of honest undisputed sources near its own,
which is what rule 1 needs.

| Rules | One hour at 50 ppm, worse liar strategy | 3 minutes at 200 ppm, first failing strategy |
| --- | --- | --- |
| Neither | 336 ms; up to 43 penalized | |
| Only 1 | | 46 ms |
| Only 2 | | 38 ms |
| Both | 5.8 ms; none penalized | under 15 ms |

## The cap against drift

[Proven offsets](clock-cap.md) have since replaced the rule that this section chose.

Spread / error in ms, worst of three seeds over an hour, 21 liars.

| Case | No cap | Cap, lifted by hard intervals only | Cap, also lifted by drift (chosen) |
| --- | --- | --- | --- |
| Sources within 20 ms, two-faced | 2.7 / 12 | 5.9 / 13 | 5.9 / 13 |
| 50 ppm, liars ahead | 1.7 / 94 | 11.7 / 94 | 1.7 / 94 |
| 50 ppm, two-faced | 4.5 / 94 | **218 / 144, 5 penalized** | 4.5 / 94 |
| Within 20 ms and 50 ppm, two-faced | 4.3 / 83 | **228 / 146, 7 penalized** | 17.3 / 83 |
| Within 20 ms, 200 ms asymmetry | **101 / 106** | 61 / 44 | 61 / 44 |
| 5 ppm, 50 ms asymmetry | 26 / 30 | 26 / 29 | 26 / 30 |
| 5 ppm, 200 ms asymmetry | **101 / 105** | 63 / 43 | **101 / 105** |

No column wins every row. In the last row the sources stay within 20 ms, so the chosen rule breaks
the accuracy guarantee there. I kept it because undisciplined oscillators are common, and a lasting
200 ms asymmetry is not, and because the alternative penalizes honest validators. The docs state the
exception. Not tried: lifting by drift only beyond 80 ms, which sources within 20 ms cannot reach.
It would restore the guarantee, but clocks would be tens of milliseconds apart until then.

The 17.3 ms is the cap's price: I take it to be a source that starts 20 ms off and reaches the cap
before it has drifted 10 ms against enough peers.

## Gains

Two-faced liars leave each honest clock only about a quarter of the spread as its error signal, so
the spread under drift is inversely proportional to the peer gain. The peer loop has almost no lag,
unlike the anchor, so it can take a higher gain.

| Peer gain | 50 ppm, two-faced | 250 ppm, two-faced | Error with liars ahead and sources within 1 ms |
| --- | --- | --- | --- |
| 0.1 | 5.5 ms | 13.0 ms | 1.4 ms |
| 0.2 (chosen) | 4.5 ms | under 10 ms | 1.9 ms |

Without the anchor term, liars drag seven clocks to the cap within 15 minutes: 25.6 ms of error.

## Cost

An hour of 64 validators, 73 million probes, takes 13 to 18 s on one core of a shared host, with
the mesh's own work and the ledger included: about 0.2 µs per probe. A probe costs a few comparisons,
and everything that sorts runs once per second.

## A late block time after a restart was not a clock error

`restart-300ms-ahead.toml` missed its time error in about 0.5% of seeds, by 170 to 310 ms. The
suspect was the first alignment, but it was right: in the seed examined the validator stayed
unsynchronized, and so signed nothing, until it had stepped back by 293 ms. A validator's first vote
is eligible for every close that it missed. A view change had left closes pending, and the new
leader proposed from its first quorum, in which that vote and the liars' were a majority. The block
skipped a close and was 180 ms late.

The leader already waited when a median was late, but it measured lateness from the *latest* close
in the quorum, for which that vote is punctual, and it waited only 100 ms, less than a long one-way
delay. It now measures from the earliest close, and waits until the other votes are due, but only
for reachable validators, so that recovery with `f` stake down waits for nothing.
`late-vote-with-liars.toml` failed in 86 of 100 seeds before, and fails in none now. I rejected
withholding the first vote: with `f` stake down, every quorum needs it. For the same reason voters
cannot refuse such a block, so a lying leader can still build one.
