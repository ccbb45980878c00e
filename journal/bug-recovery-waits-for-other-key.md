# A recovery waited forever after some participants had committed its prepared rotation

**Found by** an independent model tester, on processes. Participants ran between their approval and their installation, and an absent validator gave them the rotation's block.

**Cause.** A waiting validator linked to one of the rotated validator's two keys, by what it had committed itself. Two earlier fixes had each chosen the key for one case.

**Fix.** It alternates the link to an unconnected peer between the keys that the peer has in the proposal's blocks, as a running validator does at a prepared rotation. Votes count only under the keys of their own block.

**Test.** `waiting_validators_link_to_the_new_key_of_one_that_has_learned_of_its_rotation`.

**Cost.** The link to the rotated validator can take 2 s longer.
