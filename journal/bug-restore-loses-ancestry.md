# A restore of all validators lost the ancestries of earlier recoveries

**Found by** an independent model tester, on real processes. A standby stopped just before a recovery, and later every validator was restored from an archive. The standby then stayed `catching_up`, although none of its blocks was discarded.

**Cause.** `archive restore` wrote no `ancestries/N`, and validators fetch no block that they would prune. So nobody could show that the recovery had kept the standby's last block.

**Fix.** The restore reads each recovery's ancestry from the store. It skips one whose blocks are damaged.

**Test.** `a_restore_writes_the_ancestry_of_a_recovery`.

**Cost.** Up to 127 more blocks are read per recovery.

**Not changed.** In the background, a validator asks only for the newest ancestry that it lacks. From reading, one that nobody has thus keeps a new disk from fetching the earlier ones for others.
