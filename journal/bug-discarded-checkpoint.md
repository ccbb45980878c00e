# A client whose checkpoint a recovery had discarded blamed everything else

**Found by** an independent model tester, on real processes. An update committed while the archive was down, and the chain was then recovered from that store.
`archive verify` called intact objects damaged, `validator list` showed the discarded configuration with status 0, and a transfer that committed timed out with "no validator failed".

**Cause.** The recovery's configuration has the number of the discarded one. A client asks only for later proofs, and a status names only the number, so nothing compared the two.

**Fix.** After a block of an unproven configuration, a client compares its last 16 proofs with the sender's. A valid recovery in place of one becomes the first part of every description of failures, with the directory to delete.
`archive verify` makes that comparison before it verifies or repairs, and exits with 1. `validator list` verifies a block.

**Rejected.** Following the recovery: retired keys can sign one, which is what a checkpoint excludes. A permanent failure of the links: a sent transaction can still commit, so it must stay undetermined.

**Test.** `commands_name_a_checkpoint_that_a_recovery_has_discarded`.

**Cost.** One more query in `validator list`, and a second opening of the store in `archive verify`. Commands that use validators report the conflict only at their timeout, and `validator propose` does not notice it.
