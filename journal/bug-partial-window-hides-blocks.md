# A partial window hid intact blocks

**Found by** an independent model tester, in the fix for [lost windows](bug-lost-window-stops-pruning.md).

**How it showed.** One bit flipped in a pruned block that no other store had. 50 s later, a transfer in an earlier, intact block of that
window was unreadable.

**Cause.** The node stored the blocks after the damaged one as a partial window. That replaced a readable index which listed the earlier blocks.

**Fix.** Before it replaces the index, the repair stores the intact blocks before the partial window as
[fragments](bug-refill-omits-intact-blocks.md). Keeping the old index instead would stop pruning for good, because a damaged window is in no
confirmed range.

**Cost.** Those blocks are stored twice.

**Test.** `fragments::a_partial_window_hides_no_block_of_the_index_that_it_replaces` failed before the fix.
