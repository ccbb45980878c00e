# The old package did not start a directory that the new release had restored

**Found by** an independent model tester, as a lead: after a total loss, 0.6.0 was staged and restored the directory, and `node start` of 0.5.0 failed while no peer ran.

**Cause.** Only the earlier binary made a staged release current, when it read the proof of the switch. It cannot read a directory of the later format.

**Fix.** A restore or a start makes the staged binary current if that is of the running release, and the chain has switched to it.

**Test.** `a_restore_on_a_new_disk_executes_the_staged_release_after_its_switch` checks the link, because the tests' second build has the same format.

**Cost.** None.
