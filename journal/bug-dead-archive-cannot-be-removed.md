# The removal of a dead archive was refused for good

**Found by** an independent model tester. The check against removing the last copies of blocks had introduced it.

**Symptom.** One archive was lost with its store, and the other lacked a pruned segment. `validator submit --remove-archive` said to wait
until another archive held those blocks, which could never happen. A dead validator had the same effect.

**Cause.** The command cannot tell a machine that is lost from one that is down, and had no way to be told.

**Fix.** `--force` overrides that refusal, which names it. It overrides neither the loss of a sealing key nor a halt that a reachable quorum shows. Permitting the removal of any unreachable holder was rejected:
an operator would then discard a stopped machine with the last copy.

**Test.** `a_stake_change_without_a_reachable_quorum_needs_force` covers the option. `removing_a_dead_archive_needs_force_while_the_other_reports_lost_blocks` covers the archive.
