# A key rotation near a cutoff degraded its close (open)

**Found by** a test of the cutoff round that replaces a key between the votes and the block.

**Cause.** A list is cited only with its owner's signatures, and the new configuration cannot verify those of the old key. So the certificate omitted every list of that owner, which made the close `degraded`.

**Failed attempt.** An owner without a vote in the certificate is unconfirmed anyway, so I let only the other owners' lists decide the status. The cutoff model refuted that within 1,563 states.
A Byzantine leader can then leave out an honest owner's vote and the lists of its batch after one restart, and the close is `partial` although a bid that every honest vote lists is lost. Today that close is `degraded`.

An exception only for a changed key would weaken the same property, because the old key's batches are indeed left out. So the status is cautious, but not false.
Counting those batches would need blocks to verify signatures of the previous configuration, which was not built.

**Cost.** None; the change was undone.

**Expected to fail:** `known_issue_a_key_rotation_after_a_close_degrades_it_if_the_old_key_signed_a_listed_batch`.
