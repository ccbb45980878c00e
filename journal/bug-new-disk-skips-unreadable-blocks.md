# Replaced disks dropped blocks that an archive could not read

**Found by** an independent model tester.

**Symptom.** One of two archives had a read error on an unpruned segment, so all validators kept it. Their four disks were replaced by the runbook, and none
fetched it. One readable copy was left instead of five.

**Cause.** A validator needs no check of a block that it lacks, so for a new disk the confirmed height alone decides. That height passed the read error.

**Rejected on paper.** Fetching whatever peers still hold makes a new disk copy the history of a peer with a longer retention, and never prune meanwhile.

**Fix.** An archive confirms only the blocks before a prunable one that it cannot read. The first version forgot the error: validators announce only confirmed
blocks, so the next check would have confirmed the tip again. Each check now retries that block.

**Cost.** A faulty validator that announces an unreadable old block stops all pruning that needs this store, until its operator deletes the object.

**Limit.** A new disk still skips confirmed blocks whose check has not run yet. No damage to those is known, as with a store that fails after its last check.

**Test.** `the_confirmed_height_ends_before_an_unreadable_prunable_block`.
