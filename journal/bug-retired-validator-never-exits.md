# A rotated or removed validator could miss its own retirement, and never exit

**Found by** one failure of `an_open_auction_survives_a_key_rotation_and_the_replacement_of_most_validators` on a loaded host.

**How it showed.** Two validators committed a rotation, and closed the rotated key's link within 2 ms. That validator stayed one block
behind, without peers. It had no `endpoints`, so it never exited with the error that names the new key.

**Cause.** Closing a link discards what is queued on it, which can include the commit vote for the very block that closes it.

**Fix.** Each validator sends the proof to a retired key, and closes its link 0.4 to 0.9 s later. Votes count only under the keys of their own
configuration, and attestations are ignored until the links are current, so the retired key gains nothing.

**Cost.** The other link changes of such an update wait as long. A validator that is cut off throughout still needs `endpoints` to learn of it.

**Why that remains.** Without `endpoints` or addresses on the ledger it knows only the peer ports. They are promised to accept only validator keys, and to answer anyone else with at most
one packet no larger than the request. So it gets no proof, and exiting on an unauthenticated answer would let anyone stop a validator. It signs nothing that counts.

**Test.** `a_validator_that_misses_the_votes_for_its_retirement_exits`.

**Later fixed** by [retirement notices](retirement-notices.md): a signed answer fits in that one packet.
