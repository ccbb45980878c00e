# A loss grew with each replaced store

**Found by** an independent model tester, in the fix for [lost windows](bug-lost-window-stops-pruning.md).

**How it showed.** Both stores lacked one pruned window. They were replaced one at a time, and each new store confirmed the tip with
one more window missing. A certified transfer in a window that was never damaged ended up in no store.

**Cause.** A store could hold only whole windows or their ends, and a window is complete only with the first block of the next one.
So a refill discarded the window before a loss, the intact blocks around a damaged one, and another store's partial window. A loss
also doubled over windows that the new store had no object of, whatever the other archives held. `--repair-from` discarded the same blocks.

**Rejected.** Taking a window's end from another node's index. It is not signed, so one archive could make the others truncate a window.

**Fix.** Consecutive intact blocks are stored as a fragment, an additional index that lookups try after they meet damage. Before the
confirmed height passes a lost window, the node copies what its own segments, the validators and every other archive hold of it. The new
data request `IntactBlocks` selects blocks by time, so lost heights need no probes. It also ends a loss at the next block that an archive
holds. The node repeats the copy for lost windows in rotation, and the follower stores its open window before it skips a loss.

**Cost.** A new kind of object, and one listing per lookup that meets damage. The rotation takes up to about a tenth of the auditor's time
while a loss lasts (calculated). A new store reports the window before a lost one as lost too, although it serves its blocks.

**Tests.** `fragments::a_loss_does_not_grow_when_each_store_is_refilled_from_the_previous_one` and
`archives::fragments::a_new_store_confirms_past_a_loss_only_with_every_block_that_remains`. Both failed before the fix.

## Cases that the first fix left open

A model found them by reading the code. Each test below failed before its fix.

**Gaps in the history of all validators.** The node read a validator only from a window's start or from its first block. So it did not copy the
blocks after a gap, and a new store stopped at the gap. Validators now serve `IntactBlocks` too, and the follower and the salvage use only that.
Blocks in fragments can be pruned. Tests: `blocks_around_a_gap_in_the_history_of_validators_are_copied_and_pruned` and
`a_new_store_passes_a_gap_in_the_history_of_all_validators`.

**Damaged fragments.** Nothing verified a fragment, or recorded that it had existed. Each now has a marker, as a snapshot has. The check and the
rotation verify fragments, and damage puts the window in a run again. Tests: `a_deleted_fragment_lowers_the_confirmation` and
`verification_names_a_damaged_or_deleted_fragment_and_its_segment`.

**The window before a lost first block.** `--repair-from` now takes the window's end from the source's index, because the operator has named that
store. Test: `a_refill_completes_the_window_before_a_lost_first_block`.

A node cannot do the same. Let block `h` be the last readable one of window `W`, let every copy of the header of `h + 1` be lost, and let `h + 2` be
well inside `W + 1`. In one execution, `h + 1` was in `W + 1`, and an honest archive says that `W` ends with `h`. In the other it was in `W` and paid
an account, and a faulty archive says the same. The certified data that remains differs only in hashes, so the node cannot distinguish them. If it
completes `W`, then in the second it serves a statement that omits the payment. So it serves the blocks of `W`, lets validators prune them, and fails only
a query that depends on the time after `h`.
