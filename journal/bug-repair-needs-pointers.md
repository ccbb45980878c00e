# Stores that together held every block could not repair each other

**Found by** an independent model tester.

**How it showed.** One store lost its oldest window with its height pointer, and the other lost the next segment. Neither the
nodes nor `--repair-from` repaired anything. `--from-height` inside a window without an index failed before any repair.

**Cause.** Repairs read blocks only by height, which needed the pointer and the index. A repair also needed the first block of the
next window, to know where its own ends.

**Fix.** A lookup by height falls back to a binary search of the readable indexes. A repair first splits the window's own segments
into frames, and verifies each block against its parent. The command does the same with its sources' segments. If nobody has the
next window's first block, the neighbouring indexes give the end. The header before a window can come from another archive's
index.

**Cost.** A lost pointer still rewrites its whole window. Running nodes get blocks without an index from each other only as
[fragments](bug-refill-omits-intact-blocks.md), so some losses of adjacent indexes in both stores are repaired only after the 10 s that
establish a loss.

**Tests.** In `dalton-archive`'s `damage` module: `a_store_rebuilds_its_pointers_and_indexes_from_its_segments`,
`two_copies_repair_each_other_after_any_loss_that_leaves_each_segment_in_one` (40 seeds),
`the_window_before_a_lost_one_is_repaired` and `a_range_that_starts_in_a_window_without_an_index_is_repaired`. On nodes:
`archives::lost_blocks::pointers_and_indexes_are_rebuilt_from_the_segments`. All failed before the fix.
`a_block_that_no_copy_has_stays_damaged_and_the_others_stay_readable` removed only an index, which is now repaired, so it destroys
the segment too.

**A second case.** A store without its root and all indexes could not be opened, although its segments held every block. They now give the
root: `window_ms` is a block's time divided by the window number in its segment's name, and a segment below the full size ends its window.
One block must be certified by the chain. The store gets a new id, which a writer fixes with a conditional write. The segments do not show
the length of an outage after the last window, so an index's `next_window` may now be a lower bound.
`a_store_without_its_root_and_indexes_is_rebuilt_from_its_segments` failed before that, and
`a_writer_continues_a_store_that_has_lost_its_root_and_indexes` was added with it.
