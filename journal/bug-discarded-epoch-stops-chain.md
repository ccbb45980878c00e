# Votes of a discarded epoch stop the recovered chain (open)

**Found by** repeating a cluster test on a loaded machine, on in-process nodes. From reading, 0.5.0 has it too.

**Symptom.** A recovery discarded blocks that had ended an epoch. The validator that held them returned, and the other three logged "a peer holds a vote of this validator that its log does not". All then waited for a rejoin, so the chain needed another recovery. Nothing certified was lost.

**Cause.** The recovered chain reuses the number of the discarded epoch, and a vote names no configuration. So an old vote passes for proof of a rolled-back disk. From reading, two such votes can also pass for an equivocation.

**Done.** The returning validator now exits also if the others have stopped at its own height, where it never compared proofs.

**Left to try.** Let a recovery block skip many epoch numbers, under a new rules version. That changes configuration proofs, which derive the next epoch by adding one, in every verifier. It was not attempted.

**Test.** `known_issue_votes_of_a_discarded_epoch_do_not_stop_the_recovered_chain`, an expected failure.
