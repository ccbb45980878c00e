# A suspended machine signed late timestamps (narrowed)

**Found** by reading the promise of 50 ms against the documented limits, and reproduced in the clock's virtual mesh.

**Symptom.** After a pause that stopped both the source and the monotonic clock, a validator signed timestamps that were late by the pause.

**Cause.** Replies to its earlier probes looked impossible and were discarded. A step needed new exchanges with a majority, and then the next evaluation, up to 1 s later.

**Fix.** A probe that by the last hard interval arrived before it was sent proves that the receiver's clock has stopped. That needs no echo, so the first probe on a link shows it.
Once more than `f` stake does, the validator signs nothing and aligns, with the length of the stop as its own estimate.

The test with uneven stakes found a second error. A resumed validator with more than `f` stake still called itself synchronized in its first replies, so the waiting peers took each other's
correct clocks for source jumps, and stepped back by 30 s. An estimate that agrees with the observer's running clock is no longer discounted.

**Cost.** One comparison per probe.

**What remains.** Until those probes arrive, which takes one probe interval of 200 ms on open connections, the machine's readings and messages equal those of an execution without the pause, in which
it signs at once. A check before each signature does not help, because the pause can begin between the check and the reading. Probes from at most `f` stake cannot count, or Byzantine validators could stop everyone.
In that interval the validator's source is itself over 20 ms off. A validator with over half of the stake can still move the others to its late time, as with any error of its source.

That is no proof that no fix exists, as an independent model reviewer noted. A validator could read its clock first, and sign only after a quorum has echoed a later probe.
That attempt and a proof are [below](#confirming-each-reading).

**Failed attempt.** I let a validator sign only within a lease after the last probe. The lease runs on the stopped clock too, so the validator signs late after a pause exactly
if it could sign when the pause began. Of 200 instants across one probe interval, with 7 validators:

| Lease | 200 ms | 50 ms | 10 ms | 1 ms |
| --- | --- | --- | --- | --- |
| Can sign without a pause | 200 | 150 | 58 | 6 |
| Can sign 30 s late after one | 200 | 150 | 58 | 6 |

**Test.** `first_probes_after_a_pause_that_stops_both_clocks_end_the_signing`, seen to fail without either part.
`framing-by-certificate.toml` needs an honest vote that is dated too early, and no longer got one. It now also lengthens the stopped validator's round trips, which hides the stop.

**Expected to fail**, for what remains: `known_issue_pause_that_stops_both_clocks_allows_late_timestamps`.

## Confirming each reading

**Built and removed**, in the commits "Hold votes until peers confirm their reading" and "Remove the confirmation of readings". At each close a validator probed all peers. It held its time votes and cutoff messages
until more than `f` stake had answered without showing a stop, which is the least that includes an honest peer. Its votes for its own proposals were not held, so the cost is a lower bound.
The simulator gave these latencies on the reference topology, at light load and with seed 1:

| Case | Median | 99th percentile | Other effect |
| --- | --- | --- | --- |
| 64 validators | 423 to 517 ms | 546 to 653 ms | One view change |
| 21 of them down | 605 to 859 ms | 735 to **1,025 ms** | |
| `cutoff-attack`, small | 660 to 637 ms | 955 to **1,337 ms** | Two view changes |
| `cutoff-attack-paused`, small | 768 to 767 ms | 1,123 to **1,391 ms** | Two view changes, and two `degraded` closes |

Every block would pay that for a fault in which the validator's own source is wrong, and which moves no block's time out of the other honest readings while suspended and lying stake together are at most `f`.
It also leaves the short stops, as any rule must. Confirming only the readings at cutoffs was not built: the `degraded` closes in the table show that the cost is worst there.

## No rule keeps the 50 ms

Let a validator V decide by any function of its clock readings, its disk, and the messages that it receives with their arrival readings. All validators are honest, and V must sign when nothing fails.

- **Execution 1.** All clocks are exact. Every delay from V is at least `d`, for some `d` over 50 ms.
- **Execution 2.** V's machine stops at `t` for `d`, with both clocks. Each later message from V takes `d` less, and each message that reaches V after `t` in execution 1 takes `d` more.

By induction over the events, each of V's events after `t` occurs `d` later at the same readings, and each event of a peer occurs at the same time with the same input. No delay is negative, and no round trip changes.
So V signs the same timestamps in both executions, and they are `d` later relative to the reference in the second. An exact one in the first is over 50 ms late in the second, and with `d` over 100 ms
no timestamp is within 50 ms in both. `no_probe_shows_a_stop_of_both_clocks_that_a_shift_of_delay_matches` gets equal measurements from both with `d` of 120 ms.

**Longer stops need a round trip.** That proof covers stops up to V's shortest outbound delay. Now let V release a vote with no answer to anything that it sent since the reading. Insert a stop of any length
just before the reading, and delay V's incoming messages by as much. V's inputs are unchanged until it releases the vote. So only a rule that waits for a round trip after *every* reading excludes longer stops.
Such a rule exists, and the table is its price.
