# A client whose checkpoint a recovery had discarded blamed everything else

**Found by** an independent model tester, on real processes. An update committed while the archive was down, and the chain was then recovered from that store.
`archive verify` called intact objects damaged, `validator list` showed the discarded configuration with status 0, and a transfer that committed timed out with "no validator failed".

**Cause.** The recovery's configuration has the number of the discarded one. A client asks only for later proofs, and a status names only the number, so nothing compared the two.

**Fix.** After a block of an unproven configuration, a client compares its last 16 proofs with the sender's. A valid recovery in place of one becomes the first part of every description of failures, with the directory to delete.
`archive verify` makes that comparison before it verifies or repairs, and exits with 1. `validator list` verifies a block.

**Rejected.** Following the recovery: retired keys can sign one, which is what a checkpoint excludes. A permanent failure of the links: a sent transaction can still commit, so it must stay undetermined.

**Test.** `commands_name_a_checkpoint_that_a_recovery_has_discarded`.

**Cost.** One more query in `validator list`, and a second opening of the store in `archive verify`. Commands that use validators report the conflict only at their timeout, and `validator propose` does not notice it.

## Two gaps of that fix

Another independent model tester found both on processes. Each test was seen to fail first.

| Gap | Cause | Fix | Test |
| --- | --- | --- | --- |
| After one more update, commands blamed every honest validator again | The next proof fails against the discarded one, and that error preceded the comparison | The comparison runs after any error but a timeout | `commands_name_a_discarded_checkpoint_after_a_later_update` |
| A stored recovery that retired keys had signed blocked a repair, and the message blamed a correct checkpoint. This was a regression | `archive verify` believed the store alone | If a block of the validators verifies against the checkpoint, the store counts as damaged | `a_stored_recovery_that_the_running_chain_contradicts_is_damage` |

The first test expected status 5 from the transfer, and failed once in 10 runs with status 1. Whether it is sent depends on a race between statuses and blocks, so the test now requires the status that matches the message.

**Cost.** `archive verify` too reports a discarded checkpoint only at its timeout. A node that serves an invalid proof is asked once more.

## Open

The same tester found that a validator with the discarded update serves its proof for 5 to 7 s after each start, until it exits. 9 of 40 new clients stored it, and then failed with the message above.
`known_issue_a_new_client_stores_the_discarded_update_of_one_validator` shows it. No fix was attempted. There are two to try:
a client could store a proof only once a recent block has verified under it, or the validator could record why it exited, and refuse later starts. The second does not cover the first start, or a liar.

A third tester found two more cases on processes. No fix was attempted.

- An archive that restarts after the recovery stored the discarded branch of a validator that was cut off from its peers, in 6 of 17 runs. Without a checkpoint, `archive verify` called that store valid.
  The archive later exited, and asked for an empty store. Probably it takes blocks from whichever validator answers first. It has no test.
- While no validator answers, a forged proof still blocks a repair: `known_issue_a_stored_recovery_blames_the_checkpoint_while_no_validator_answers`. Only the validators can show which side is right,
  and a repair on the checkpoint's word could overwrite a true recovery. The error now says that the store can be forged.
