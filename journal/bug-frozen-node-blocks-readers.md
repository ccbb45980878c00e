# One stopped or frozen node blocks readers

**Found by** an independent model tester, on real processes. Pruned events were unreadable while any archive was down. Over HTTP, a frozen archive delayed each statement by 15 s, and a frozen validator each new block stream, so a shorter timeout always failed. A frozen validator also cost 5 s per 8 pruned blocks.

**Cause.** A selection needed every archive's answer, and then every validator's. Over HTTP the first frame had 15 s, a cancelled call recorded nothing, and streams remembered no failure.

**Fix.** The answers of the archives that respond suffice, as they do for a statement, and more than `f` stake then shows that the block is pruned.
A stream or an archive query waits 3 s for the first frame. A node that misses that is asked last for a minute, with the whole 15 s, so a slow proxy still works.

The first version passed the testers' scripts, but a test of all readers showed that a denial still waited for the frozen archive without end. A denial now suffices too.

**Tests.** `test_pruned_events_need_only_one_archive`, `test_pruned_events_do_not_wait_for_a_frozen_node`, `test_statement_asks_a_frozen_archive_once`, `test_new_block_stream_leaves_a_frozen_validator`, `test_pruning_and_frozen_nodes_change_no_answer`.

The length of a wait shows only in time. So these tests repeat after a timeout, each time with a new client, which the old code never let succeed.

**Cost.** While every honest archive fails, a lying one can omit a pruned event or deny a read. Before, the lookup timed out.
