# One invented batch id enlarged the votes on all links

**Found by** an independent model tester, in the code.

**Symptom.** After one peer sent an id that its owner never signed, the recipient sent that owner's ids in full on every link for 60 s.

**Cause.** Any unknown old id marked its owner as hiding batches, although such an id is unsigned.

**Fix.** An owner counts as hiding once validators with more than `f` stake have sent such ids of it. A follower gets ids only from the leader,
so the voters that list such an id in a committed block count too.

**Cost.** An owner whose hidden batches at most `f` stake lists costs one request per link and leader.

**Tests.** `one_peer_cannot_force_full_ids_on_other_links`, and `an_owner_counts_as_hiding_once_more_than_f_stake_shows_or_lists_its_unknown_ids`.
