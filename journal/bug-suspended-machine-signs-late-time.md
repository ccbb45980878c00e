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
This would add a round trip to every time vote and cutoff vote, and was not built.

**Failed attempt.** I let a validator sign only within a lease after the last probe. The lease runs on the stopped clock too, so the validator signs late after a pause exactly
if it could sign when the pause began. Of 200 instants across one probe interval, with 7 validators:

| Lease | 200 ms | 50 ms | 10 ms | 1 ms |
| --- | --- | --- | --- | --- |
| Can sign without a pause | 200 | 150 | 58 | 6 |
| Can sign 30 s late after one | 200 | 150 | 58 | 6 |

**Test.** `first_probes_after_a_pause_that_stops_both_clocks_end_the_signing`, seen to fail without either part.
`framing-by-certificate.toml` needs an honest vote that is dated too early, and no longer got one. It now also lengthens the stopped validator's round trips, which hides the stop.

**Expected to fail**, for what remains: `known_issue_pause_that_stops_both_clocks_allows_late_timestamps`.
