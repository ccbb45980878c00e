# One lost window stopped all pruning and later repairs

**Found by** an independent model tester.

**How it showed.** Both stores lost an old, pruned segment. Both confirmed 0 for good, and a recent segment that the validators
still held was not repaired. Separately, a store that began as a copy never counted, and nothing said why.

**Cause.** The confirmed height was the one before the first damage, and the check looked only below it. The follower also could
not pass a lost block, so no new store could be filled.

**Failed attempt.** A store without its first index starts at the genesis time, which in the tests is 150 million windows before
block 1. The first version listed every group of those, and stalled for 40 s. Searches now list the groups that exist, a loss
doubles over windows without objects, and finding block 1 moves the store's first window.

A second mistake showed on processes, with both stores emptied under running nodes. Each failed retry counted as a read of the lost
window, so storing its remainder never became due. `running_nodes_store_the_rest_of_a_lost_window_after_all_stores_are_emptied` shows it.

**Fix.** The check covers all windows, whatever waits for a repair. A window is lost once validators with
more than `f` stake have denied holding a block of it for 10 s, and no archive has supplied it. The loss is saved, reported and retried, and the confirmed height
passes it. That is safe because of the [ranges](bug-unchecked-blocks-pruned.md) in a confirmation. Validators' history usually
starts inside a window. If that one is lost, they could never prune its remainder, so the node stores it as a fragment. The
follower resumes with a partial window. `archive status` names a store id that several archives have.

**Cost.** A confirmed height no longer means that the store has every earlier block. This fix also hid and omitted intact blocks near a
loss, until [fragments](bug-refill-omits-intact-blocks.md) were added. There is no way to silence the report of a loss.

**Tests.** `archives::lost_blocks::a_lost_window_stops_neither_repairs_nor_pruning`,
`new_stores_take_the_blocks_that_remain_after_the_loss_of_all_stores`, and the command-line test
`the_status_names_archives_with_the_same_store_id`. All failed before the fix.

**A second case.** At first every other archive had to deny the block, so one that never answered stopped pruning for good. Safety never
depended on that: no range includes a lost block, and the node keeps asking for it. Such an archive now delays a loss by at most 120 s, which covers a
restart. The first version waited that long for each loss, in the follower and again in the auditor, which a model tester's script showed. The wait now
also ends 120 s after the archive's last confirmation. A faulty validator can hide that confirmation, and so shorten the wait to 10 s. The cost is that a new store passes blocks that only an archive holds which has been down for longer. It reports
them as lost until that archive returns. `an_archive_that_never_ran_does_not_block_pruning_after_a_lost_window` failed before that, and
`a_stopped_archive_only_delays_a_loss_and_repairs_it_when_it_returns` was added with it.
