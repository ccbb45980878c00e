# A test waited 60 s under a timeout of 60 s

**Found by** a full CI run. `a_check_from_before_a_block_became_prunable_does_not_permit_its_pruning` timed out once, after two runs in which it had passed.

**Cause,** from reading and the run's duration. The test waits until a block reaches the expiry of an archive's confirmation, which is 60 s after the archive's check. The harness ends every wait after 60 s.
So the test failed if the check was younger than a block's time to commit. It is unchanged since 0.5.0.

**Fix.** It sleeps until the expiry, and then waits for that block. The assertion is the same, and pruning is never undone, so it still sees any pruning in between.

**Cost.** None. The product is unchanged.
