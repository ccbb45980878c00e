# A recovery dropped certified blocks that a store held

**Found by** independent model testers, with three scripts. The missing tail after a stop was a known issue.

| Trigger | Result |
| --- | --- |
| The archive node dies with the validators, so the open window has full segments and no tail | `archive restore` and `chain recover` ignored the segments, and printed "Discards nothing" |
| One sector of the tail is zeroed | `archive verify` passed. The restore and the recovery ended at the damage without a word |
| The store has no snapshot in a finished window | `archive restore` failed, and `chain recover` told the operator to run it |
| The archive node is stopped within 2 s of the last block | It stored no tail |

**Cause.** `stream_tail_blocks` took the open window's number from the names of tails, and took the first missing child for the end. The scrub never
read past the last index. The restore required a snapshot, and looked only among those that a finished window certifies.

**Fix.** One scan, `Archive::read_tail`, reads every segment and tail after the archive's end, in any window. It reports an object that does not
decode whole, and one whose name or blocks lie above a gap. The scrub, the restore, the recovery and the follower all use it.

- `archive verify` names that damage, and `--repair-from` stores the blocks again as tails. It deletes a damaged object only after reaching every height that an object shows.
- `archive restore` writes what is reachable and exits with 6. Refusing would have cost the intact blocks before the damage too. It uses a snapshot that the open window certifies, or none.
- `chain recover` refuses such a store. A store that ends with a finished window has seen the next block, so the output names that block under `Loses`.
- The node stores its tail when it stops, and reads an idle tail back every 20 s.

**Tests.** `dalton-archive/tests/archive/tails.rs`, and `a_recovery_keeps_the_blocks_of_a_stopped_archive_without_a_snapshot`.

**Cost.** A stop takes up to 5 s if the store hangs, and writes up to 32 MiB. A start, and a retry after a failed write, read the stored part of the open window: up to 1.2 GB at 40,000 tx/s.

**Limits.** A writer uploads four segments at once, so a listing can show a gap that is about to close. The scrub reports nothing if the objects change during its scan.
A killed node lost its unfinished segment, until [periodic tails](bug-killed-archive-loses-segment.md).
