# A killed archive's store lacked up to 120 s of blocks

**Found** among the limits of [the tail](bug-unread-archive-tail.md). An independent model tester found the failing restore, on processes.

**Cause.** While blocks arrived, the unfinished segment existed only in memory.

**Fix.** Once a block has waited 4 s, a further tail holds the blocks since the last one. It is uploaded in the background, only after the earlier segments, and never replaces another writer's tail. The window's commit deletes its tails.

`archive restore` called an intact store damaged if the running node deleted a tail meanwhile. A reader now scans again, and takes the block with the same header from wherever it is then.

**Rejected.** A spool file on the node's disk. It costs the store nothing, but a recovery reads only the store, and the machine may be lost.

**Still open.** The last 4 s and their upload. An archive learns of a block only after its certificate exists, so no interval closes that gap, unless certificates wait for archives. It matters only if every validator loses its disk at that moment. `known_issue_a_killed_archive_node_has_stored_each_block_that_it_followed` stays an expected failure.

**Tests.** `a_running_archive_node_stores_its_unfinished_segment_while_the_chain_advances`, and the two on incremental tails in `tails.rs`. The tester's script passes.

**Cost.** Below about 8 MB/s each block is uploaded twice, with a write and a deletion every 4 s. A bucket with a default retention keeps both copies. At the reference load a segment fills first.
