# What may excuse a violation

## Problem

The checker of 0.2.0 took a guarantee's assumptions from the validators' own observations. Any stall of 20 ms made a validator late, and
any slow sync lifted the limit of `recovery` to 20 s. Overload causes stalls, so a run with 2,073 missed bids passed, and so did a recovery of 2.9 s.

Reading every check found further excuses of that kind:

| Excuse | Now |
| --- | --- |
| A bid counted from its acceptance, so a validator that accepted it late or refused it had no case | It counts from its arrival at the entry validator |
| Sealed bids, and bids over 2 s before the cutoff, were not judged | All are |
| A late certificate of the announcement voided the auction | Only with an injected fault |
| A change of stakes voided all earlier auctions | Only those with an uncommitted close |
| `bounded_influence` applied only if the timers were punctual | At most 1% of the blocks without an injected fault may be late |
| A source was inaccurate if one sample said so | A sample is limited to the injected offset and drift |
| Any commit gap up to 20 s passed | 2 s without a fault |
| `promise-check` dated a resumption or restart by the validator's first answer, and ignored refused bids | A resumption counts at once, a restart after 2.5 s at most, and a refused bid is a case |

## Options

A higher stall threshold would only move the excuse. A switch that turns the timing checks off would let a report pass that should not. Neither
was built. The report always judges, and the process tests in CI ignore five named guarantees.

## What the stricter checks found

- Two false alarms. In 4 of 400 chaos seeds, block 1 or 2 was late because validators were still connecting. One further seed was late because the simulator
  delays the honest links when the first leader must be Byzantine. Both now count as part of the start.
- A regression within minutes of its commit: with signed slots, a sync of 2 s kept an owner from signing, and 12 of 12 accepted bids were late. 0.2.0 lost none.
  Calling a slow disk late would have hidden that, so it does not count as late for `timely_inclusion`.

## Cost of sealed probes in chaos

With key generation in every seed, a seed took 11 CPU seconds in a release build, against 0.45 in a test build without. `max_sealing_validator_count = 6` keeps it to the small clusters.

## Two allowances that the guarantees do not make

`recovery` allowed 2 s per Byzantine leader, where a view timeout is 0.4 s on a local network and at most 1.4 s on the reference topology. The checker now computes the timeout from the
scenario. Reading it from the validators would let a wrong timeout excuse itself. The bids of an auction whose creation never applied were skipped, and are now violations
unless a fault was active during the creation. Neither change made a scenario of the tests or one of their chaos seeds fail.
