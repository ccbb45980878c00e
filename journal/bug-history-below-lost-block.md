# A new disk never fetched the history below a block that all peers had lost

**Found by** an independent model tester in the code, and reproduced by a test. Replacing every disk would then have lost all earlier blocks.

**Cause.** A gap is filled from its top, and a peer's answer ended at the first block that it lacked. On a new disk the lost block
and all below it are one gap.

**Fix.** Once every peer has failed at every gap, the request lets the peer start at the next lower block that it has. Allowing that
from the start would let a liar divert the download from the blocks that are needed first. The first such block has no stored child,
so it rests on its commit proof and its configuration's term.

**Cost.** One more field in the history request.

**Test.** `a_new_disk_fetches_the_history_below_blocks_that_no_peer_has`.

**What remains.** After each answer from below a lost block, of about 4 MiB at most, every peer is asked for that block again.
That costs a round trip and 100 ms per peer.

**Expected to fail**, for what remains: `known_issue_a_lost_block_is_requested_again_after_each_answer_below_it`.
