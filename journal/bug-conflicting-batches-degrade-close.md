# Conflicting batches degraded the close of an honest leader

**Found by** the simulator: `cutoff-attack-honest-leader.toml` with 50 ms blocks had one `degraded` close, without a lost bid.

**Cause.** A Byzantine owner gave two batches for one slot to different honest validators. The leader knew an id for every slot of their lists, so it requested none, and the lists of the other half did not match their digests.
It learned of an equivocation only from a report that cited such a list. But its own half and the Byzantine reports were a quorum. The certificate then lacked both the lists and the proof that excuses them.

**Fix.** The leader also requests the ids of a list that conflicts with its own, and awaits them while that owner's lists would degrade the close. An honest voter's answer proves the equivocation.

**A wrong first version** awaited every conflicting list. One Byzantine vote with a false digest then delayed the certificate although enough honest lists were known.

**Test.** `an_owner_that_signs_two_batches_for_a_slot_does_not_degrade_the_close_of_an_honest_leader`, and the scenario without its mark.

**A second case.** If a list had both unknown and conflicting ids, the leader requested only the unknown ones, and a voter answered one request per close. The leader now requests the rest after that answer.
Requesting the whole list at once was rejected: without a fault the leader lacks the newest ids of many lists, and would get megabytes of ids that it has.
The test is `a_conflicting_list_with_an_unknown_id_does_not_degrade_the_close_of_an_honest_leader`.

**Cost.** With such an owner, the leader's report waits one more round trip, within its limit of 600 ms. A peer may send two requests, which get each id once.
