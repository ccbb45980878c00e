# Low disk space stopped pruning for good

**Found by** an independent model tester, with four validators on small file systems and two archive nodes.

**How it showed.** A burst of load took every validator below `limits.min_free_disk_mib`. Both archives read back all blocks, but
their confirmations expired. Nothing was pruned, and no transaction was accepted again. Empty blocks went on filling the disks.

**Cause.** Below the limit, the driver refused every submission, `confirm_archive` included. Pruning needs a confirmation under 60 s
old, and only pruning frees space. The same line refused `update_configuration`, so no archive could be registered either.

**Fix.** `is_needed_for_pruning` exempts two transactions from the refusal: a confirmation from a registered archive, and an
operator's update of the current configuration with valid approvals of a quorum. An exemption by the operation's kind alone would
let any account fill the reserved space with failing transactions.

**Cost.** While the disk is below the limit, the protocol thread verifies the approvals of each update that an operator submits.

**Test.** `archives::faults::validators_below_the_free_space_limit_register_archives_and_prune` in `dalton-node`'s cluster tests.
Without the fix, the registration never commits.
