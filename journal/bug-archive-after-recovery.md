# Archives ignored discarded blocks, or never followed a recovery

**Found by** independent model testers, with two scripts and by reading.

| Trigger | Result | Cause |
| --- | --- | --- |
| A recovery discards blocks of a store's open window | The node followed without a report, and its next tail deleted the last copy | Only the last finished window was checked |
| The discarded block is below the recovery block | The node would fail every read, and keep serving the block | The check compared heights and times, not hashes |
| The recovery block falls into a finished window | "another writer stored different blocks", for good, so pruning stopped | An index is written once, and states the window of a next block that the recovery had dropped |
| A snapshot or the last received height comes from the discarded blocks | A snapshot that can never verify; reads that wait for a height that does not exist | Both outlived the blocks |

**Fix.**

- The follower scans the stored open window when it starts. A block that a recovery has approved displaces every other block of its height, with its descendants by hash.
  Their objects move to `discarded/`, and the status has a failure while any is there. The node keeps following: an exit would ask for an empty store, although every finished window is valid.
- An approved block that does not name the last block as its parent proves that this block is discarded. In a finished window the node then exits.
  The same rule undoes a discarded block that a new archive took from a node that had kept it.
- A block before the end that the last index states reopens that window, and its commit replaces the index.
  Dating the recovery block later was rejected: a store that nobody passes to `--archive` would still conflict, and kept prepared blocks have their own times.
- A stored configuration proof can be discarded too. While no source has the next block, the node compares its proofs with the validators', and exits if more than `f` stake has a recovery in its position.
- Snapshots from the first approved height on are deleted. Whether a snapshot is due now follows from the store and not from memory, which also covers a store that was emptied under its node, as a second tester showed (`a_store_without_a_snapshot_gets_the_current_one`).

**Tests.** In `cluster/archives/recovery.rs`: `a_running_archive_node_reports_...`, `a_restarted_archive_node_reports_...`, `an_archive_node_follows_a_recovery_whose_block_is_in_a_committed_window` and
the two `an_archive_node_stops_if_...` on ancestry and configurations. In `tails.rs`: the last three.

**Cost.** A new prefix in the store, and one listing of snapshots every 2 s.
