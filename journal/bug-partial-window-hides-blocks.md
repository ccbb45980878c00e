# A partial window hid intact blocks

**Found by** an independent model tester, in the fix for [lost windows](bug-lost-window-stops-pruning.md).

**How it showed.** One bit flipped in a pruned block that no other store had. 50 s later, a transfer in an earlier, intact block of that
window was unreadable.

**Cause.** The node stored the blocks after the damaged one as a partial window. That replaced a readable index which listed the earlier blocks.

**First fix.** Before it replaced the index, the repair stored the earlier intact blocks as [fragments](bug-refill-omits-intact-blocks.md).
Keeping the old index would have stopped pruning for good, because only whole windows were in a confirmed range.

**Fix.** Ranges now consist of [single blocks](bug-unchecked-blocks-pruned.md), so no index is replaced by a partial window, and that code is gone.

**Cost.** None.

**Test.** `fragments::a_failed_repair_hides_no_intact_block`. It replaces a test of the removed code, which failed before the first fix.
