# `validator submit` removed the only archive that held pruned blocks

**Found by** an independent model tester. The fix that lets a confirmation pass blocks of a silent archive had introduced it.

**Symptom.** One archive was stopped, and the other lost pruned segments. Two minutes later the command removed the stopped one without a warning,
and the lookup of a certified transfer failed. A stopped validator with the only copy had the same check.

**Cause.** The check took a confirmed height to mean that the store holds every earlier block. That height passes lost blocks.

**Fix.** The command asks each remaining archive for its status. One counts only if it answers, has verified the confirmed store through the confirmed height, and reports no loss.

**Cost.** The command must reach a remaining archive. If each has lost a block, even one that the removed node never held, the removal of an archive or a stopped validator needs `--force`.

**Not covered.** A running validator reports only the first block after its last gap, so the check does not see blocks that it holds before that gap.

**Tests.** `removing_a_dead_archive_needs_force_while_the_other_reports_lost_blocks` and `an_incomplete_archive_permits_no_removal_of_a_stopped_validator_or_archive`.
