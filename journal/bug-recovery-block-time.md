# A recovery block is dated 1 ms after its parent (open)

**Found** by reading the promise of 50 ms against [chain recovery](chain-recovery.md).

**Symptom.** However long the chain was halted, the recovery block has its parent's time plus 1 ms. No validator has signed a timestamp for it.

**No time can keep the 50 ms.** The time is in the header that the operators approve offline, one after another. So it is fixed before the first approval, and the block commits at any later moment.
A median of the readings in the reports would be in the honest range, but the reports are minutes apart too. It would also pass the cutoffs of the outage without their certificates.

The block is empty and closes nothing that its parent left open for longer than 1 ms. The next block has measured timestamps, and shows the outage. Nothing was built.

**Expected to fail:** `known_issue_recovery_block_is_dated_at_its_parent_after_any_halt` in `dalton-closes/tests/block_rule.rs`. It tests the block rule, and no cluster.
