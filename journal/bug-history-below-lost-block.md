# A new disk never fetched the history below a block that all peers had lost

**Found by** an independent model tester in the code, and reproduced by a test. Replacing every disk would then have lost all earlier blocks.

**Cause.** A gap is filled from its top, and a peer's answer ended at the first block that it lacked. On a new disk the lost block
and all below it are one gap.

**Fix.** Once every peer has failed at every gap, the request lets the peer start at the next lower block that it has. Allowing that
from the start would let a liar divert the download from the blocks that are needed first. The first such block has no stored child,
so it rests on its commit proof and its configuration's term.

**Cost.** One more field in the history request.

**Test.** `a_new_disk_fetches_the_history_below_blocks_that_no_peer_has`.

**Second fix.** One failure count covered all gaps, and each answer from below the lost block reset it. So every peer was asked for that block again before each 4 MiB.
Each gap now has its own count, which an answer resets only after 30 s, or at once while a restore waits. A gap that all peers fail briefly can therefore wait 30 s behind the others.
The test is `a_lost_block_is_not_requested_again_after_each_answer_below_it`.
