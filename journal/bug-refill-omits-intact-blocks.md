# A loss grew with each replaced store

**Found by** an independent model tester, in the fix for [lost windows](bug-lost-window-stops-pruning.md).

**How it showed.** Both stores lacked one pruned window. They were replaced one at a time, and each new store confirmed the tip with
one more window missing. A certified transfer in a window that was never damaged ended up in no store.

**Cause.** A store could hold only whole windows or their ends, and a window is complete only with the first block of the next one.
So a refill discarded the window before a loss, the intact blocks around a damaged one, and another store's partial window. A loss
also doubled over windows that the new store had no object of, whatever the other archives held. `--repair-from` discarded the same blocks.

**Rejected.** Taking a window's end from the source's index. It is not signed, so one archive could make the others truncate a window.

**Fix.** Consecutive intact blocks are stored as a fragment, an additional index that lookups try after they meet damage. Before the
confirmed height passes a lost window, the node copies what its own segments, the validators and every other archive hold of it. The new
data request `IntactBlocks` selects blocks by time, so lost heights need no probes. It also ends a loss at the next block that an archive
holds. The node repeats the copy for lost windows in rotation, and the follower stores its open window before it skips a loss.

**Cost.** A new kind of object, and one listing per lookup that meets damage. The rotation takes up to about a tenth of the auditor's time
while a loss lasts (calculated). A new store reports the window before a lost one as lost too, although it serves its blocks.

**Tests.** `fragments::a_loss_does_not_grow_when_each_store_is_refilled_from_the_previous_one` and
`archives::fragments::a_new_store_confirms_past_a_loss_only_with_every_block_that_remains`. Both failed before the fix.

**Expected to fail**, for what remains:

- `known_issue_a_refill_cannot_complete_the_window_before_a_lost_first_block`
- `known_issue_verification_does_not_name_a_damaged_fragment`
- `known_issue_a_deleted_fragment_does_not_lower_the_confirmation`
- `known_issue_blocks_after_a_gap_in_the_history_of_validators_are_not_copied`
- `known_issue_a_gap_in_the_history_of_all_validators_stops_a_new_store`. After a lost block, the follower resumes only at a
  validator's first block, and none is above the gap. This was found by reading the code, and no fix was attempted.
