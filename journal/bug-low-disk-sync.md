# A lagging validator with a nearly full disk could neither sync nor prune

**Found by** an independent model tester as a lead, and reproduced by a test of the synchronizer.

**Cause.** Below `min_free_disk_mib` nothing was fetched, and only a current validator prunes. If its peers had pruned the next
block, it stayed behind and full for good.

**Fix.** The snapshot and the blocks that the restore needs are fetched whatever the free space. Only the background history waits.

**Cost.** A snapshot is written into the reserve, as a running validator's own snapshots are. If it does not fit, the node exits.

**Test.** `a_nearly_full_disk_fetches_only_what_it_needs_to_become_current_and_prune`.
