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

## New clients and archives took the discarded update

The same tester found that a validator with the discarded update serves its proof for 5 to 7 s after each start, until it exits. 9 of 40 new clients stored it, and then failed with the message above.
A third found that an archive stored the discarded branch of a validator that was cut off from its peers, in 6 of 17 runs.

**Cause.** A client took the first valid proof of any one node. An archive also took that node's blocks before it had asked anybody for the recovery's proof.

**Fix.** Before a client uses new proofs, it asks the members of the resulting set for theirs (`proof_comparison.rs`).

| Answers | The client |
| --- | --- |
| More than `f` stake holds one valid recovery in place of a proof | Follows and stores the recovery |
| The validators that have not agreed hold at most `f` stake. One that lacks the proof agrees | Uses and stores the proofs |
| All requests have ended, more than `f` stake agrees, and nobody has shown a recovery | The same |
| Anything else | Uses them, and stores nothing |

An archive also fetches the validators' proofs before it opens a stream of blocks. With the recovery's proof, it rejects the old configuration's blocks from that height on.

**Rejected.**

- Storing a proof once a recent block verifies under it. The discarded branch can be higher than the recovered chain, and a liar can serve its last block.
- A validator that serves nothing until it hears its peers. A halted chain must stay readable, and it does not cover a liar.
- Preferring any one validator's recovery. A liar with retired keys would then win against every new client, where it now must win a race.

**Tests.** `a_client_checks_the_proof_of_one_validator_against_the_others`, `a_new_client_does_not_store_the_discarded_update_of_one_validator` and `a_new_archive_does_not_store_the_discarded_update_of_one_validator`.
The archive draws its source at random, so the last starts it 12 times, and failed in 4 of 5 runs without the fix. The testers' scripts now give 0 of 40 clients, and 0 of 3 archives.

**Cost.** Per change that it learns, a client opens one more connection to each validator, and waits for a quorum's answers. An archive does so every 30 s, and at each retry.
If more than `f` stake does not answer and one of those validators hangs, a client waits 3 s, once per change. A command with a shorter `--timeout` then fails each time.

**A regression of this fix.** An independent model tester found that this wait was 12 to 15 s over HTTP, whose timeouts the comparison inherited. It had been 0.1 to 0.4 s without a comparison.
Once more than `f` stake has agreed, the others now get 3 s on every transport: `requests_that_never_end_do_not_block_a_comparison_that_witnesses_agree_with`. A shorter limit would let liars and the stale validator outrun distant honest ones.

## A liar could make a repair overwrite a recovery

**Found by** an independent model tester, by reading. It was a regression of the second fix in the table above.
With a discarded checkpoint, `archive verify --repair-from` a copy of the discarded branch replaced the store's intact proof of the recovery, in 3 of 3 runs.

**Cause.** One recent block counted as the validators' confirmation. Recent means only as high as their statuses, and the discarded branch can be higher.
The first attempts to reproduce it failed, because an honest validator refuses the query for its newest block while it does not commit. It takes a liar.

**Fix.** A quorum must hold the checkpoint's newest proof. More than `f` stake is not enough, because validators that took no part and liars can add up to that. They need not be committing.

**Tests.** `a_lying_validator_cannot_make_a_repair_overwrite_a_recovery` and `only_a_quorum_confirms_a_checkpoint`.

## A forged proof blocked a repair while no validator answered

The third tester replaced one proof of a store by a recovery that retired keys had signed, and stopped the validators. `archive verify` blamed the checkpoint.

**Fix.** If the store's last window is of a configuration that only the checkpoint proves, the store contradicts its own proof, which then counts as damage. It holds no window of a recovered chain that a repair could overwrite.

**Test.** `a_forged_recovery_proof_before_blocks_of_the_checkpoint_is_repaired_without_validators`.

## Open

**The discarded update gives its holder a quorum of the stake.** The comparison counts stake in the set that the unconfirmed proof names, so the holder confirms itself. The same tester saw an archive store it in 2 of 19 runs:
`known_issue_a_discarded_update_that_gives_its_holder_a_quorum_is_stored`. Counting the earlier set too was not built. It would give validators whose stake has been reduced their old weight against a new client.
Over `f` stake suffices if the others do not answer within 3 s. Another tester showed that over HTTP with answers after 4 s, in 4 of 4 runs; before the limit of 3 s, that client waited and followed the recovery.
Not storing a proof after that limit was rejected, because every command would then wait 3 s for as long as those validators hang. Only the tester's script covers this variant.

In the two other cases, two histories that require opposite actions give the program the same input.

- **Validators with at most `f` stake besides the holder answer.** Either a recovery has discarded the holder's branch, or the chain has halted and the holder has the only copy of its last blocks, which an archive must store.
  So an archive stores them, and a client uses the update until it exits: `known_issue_an_archive_that_reaches_only_a_stale_validator_stores_its_update`.
- **No quorum answers, and the store has no window of the checkpoint's configuration.** Either retired keys have forged the store's recovery, or it is true and has discarded the checkpoint.
  `known_issue_a_stored_recovery_blames_the_checkpoint_while_no_validator_answers` and `commands_name_a_checkpoint_that_a_recovery_has_discarded` build the same store and checkpoint, and differ only in which validators run.
