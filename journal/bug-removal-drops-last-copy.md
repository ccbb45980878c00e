# `validator submit` removed the only archive that held pruned blocks

**Found by** an independent model tester. The fix that lets a confirmation pass blocks of a silent archive had introduced it.

**Symptom.** One archive was stopped, and the other lost pruned segments. Two minutes later the command removed the stopped one without a warning,
and the lookup of a certified transfer failed. A stopped validator with the only copy had the same check.

**Cause.** The check took a confirmed height to mean that the store holds every earlier block. That height passes lost blocks.

**Fix.** The command asks each remaining archive for its status. One counts only if it answers, has verified the confirmed store through the confirmed height, and reports no loss.

**Cost.** The command must reach a remaining archive. If each has lost a block, even one that the removed node never held, the removal of an archive or a stopped validator needs `--force`.

**Two more ways past the check.** A running validator reported only the first block after its last gap, so blocks before a gap did not count as its copies.
It now reports up to 1,024 gaps, and the command counts the holders of each height. A tester also removed the last readable copy while the remaining archive
reported a read error, because only a loss disqualified it. Any failure does now, so a transient one makes the operator repeat the command.
The next tester passed the check with a read error that only lookups had met. The node now remembers failed reads, and reports one until it succeeds or its object is deleted.
A restart forgot them: see `bug-restart-forgets-read-error.md`.

**Tests.** `blocks_before_a_gap_count_as_copies`, `an_archive_with_a_read_error_is_incomplete`, `a_read_error_of_a_lookup_is_reported_until_it_ends`,
`removing_a_dead_archive_needs_force_while_the_other_reports_lost_blocks` and `an_incomplete_archive_permits_no_removal_of_a_stopped_validator_or_archive`.
