# `archive restore` on a new disk ignored the staged release

**Found by** an independent model tester. After a switch, a validator with a new disk staged the release and ran `archive restore`, which failed with "the chain has switched to release".

**Cause.** Commands follow only the link `current`. Only a start turned `staged` into it, and a start fills the directory that the restore needs empty.

**Fix.** When the store's proofs require another release, the command activates the staged binary as a start does, and executes it. Nothing has been written by then.

**Test.** `a_restore_on_a_new_disk_executes_the_staged_release_after_its_switch`.

**Open.** `node doctor` on such a disk still runs as the installed release until the first restore or start.
