# After `archive restore`, no other validator could sync

**Found by** an independent model tester, on processes.

**Symptom.** All disks were lost under 128 blocks after a snapshot height. One validator restored from an archive, and the others stayed at height 0.

**Cause.** A replay writes only its newest snapshot, but an offer needs the one that the last header names. A running chain soon names another, and a halted one never does.

**Fix.** If an offer fails twice at one height, 5 s apart, the validator replays the named snapshot from an earlier one. An unreadable chunk of an offered snapshot starts the same check.

Writing every snapshot during the replay was rejected. It delays each start, and misses a snapshot that is damaged, or that a newer one displaced in the writer's queue.

**Test.** `a_single_survivor_rebuilds_the_snapshot_that_its_last_block_names` in `cluster/chain_recovery.rs`.

**Cost.** During the rebuild, a second ledger is in memory, and that validator's state sync answers nobody.
