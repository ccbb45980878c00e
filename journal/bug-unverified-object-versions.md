# An archive confirmed object versions that it had never read

**Found by** an independent model tester.

**How it showed.** A segment was replaced by a file of the same size while its archive node was stopped. After the start, the node
confirmed the store, the validators pruned, and a certified transfer was gone.

**Cause.** The versions of checked objects were only in memory. A window without a record passed on its objects' sizes, and their
versions became the baseline. That also applied between the read-back of a new window and its first check.

**Fix.** Only `Inventory::verify_window` creates a record, from versions that it reads before the verification. The records are
saved beside the progress file. A window without a matching record is verified in full, and the confirmation stays below it until
then. Verifying everything at each start would need no file, but is 720 windows: about 700 GB at 40,000 tx/s.

**Cost.** The first start after the upgrade reads the checked windows once, and pruning waits for that. Each check that changes a
record syncs one more file.

**Tests.** `archives::lost_stores::a_segment_that_is_replaced_while_the_node_is_stopped_is_not_confirmed`, and the `inventory`
test of `dalton-archive`, which now also applies each damage to a new inventory. Both failed before the fix.
