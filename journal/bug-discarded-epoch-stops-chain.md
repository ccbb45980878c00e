# Votes of a discarded epoch stopped the recovered chain

**Found by** repeating a cluster test on a loaded machine, on in-process nodes. From reading, 0.5.0 has it too.

**Symptom.** A recovery discarded blocks that had ended an epoch. The validator that held them returned, and the other three logged "a peer holds a vote of this validator that its log does not". All then waited for a rejoin, so the chain needed another recovery. Nothing certified was lost.

**Cause.** The recovered chain reused the number of the discarded epoch, and a vote names no configuration. So an old vote passed for proof of a rolled-back disk. From reading, two such votes could also pass for an equivocation.

**Fix.** Under rules version 5 the epoch after a recovery block is 1,000,000 higher. The returning validator also exits if the others have stopped at its own height, where it never compared proofs.

**Wrong guess.** The fix was put off because every verifier seemed to need it. None compares a header's epoch with its configuration's, since rejoins already change one without the other.

**Test.** `votes_of_a_discarded_epoch_do_not_stop_the_recovered_chain`, which was an expected failure.

**Cost.** `epoch` no longer counts the epochs. A recovery that 0.5.0 has proposed keeps the bug, because its approved block fixes the next epoch: `known_issue_a_recovery_of_rules_version_4_skips_the_epochs_that_it_can_have_discarded`.
