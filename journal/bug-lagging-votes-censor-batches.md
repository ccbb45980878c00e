# A Byzantine leader censored with the votes of lossy validators

**Found by** the simulator: `cutoff-attack-packet-loss.toml`, before it was [eased](bug-eased-fault-tests.md).

**Cause.** A quorum of `f` liars, one honest validator that lacks a batch and `f` others lists that batch too rarely. Validators on lossy links fell many blocks behind,
but kept voting, so the leader had such a vote for every batch.

**Fix.** A validator casts no regular time vote for 450 ms after the others commit a block that is two or more beyond its last executed one. The quorum did not need it for that block.
If it does later, commits stop and the abstention ends. Cutoff votes are unaffected.

**Rejected.** Suspecting a leader that omits a batch: a Byzantine owner could send a different batch to each validator and so replace every honest leader.

| Loss at 3 of 13 validators, with 4 liars | p99 latency before | After |
| --- | --- | --- |
| 10% | 797 ms | 751 ms |
| 20% | 9,376 ms | 1,343 ms |
| 30% | 9,596 ms | 994 ms |

Each figure is one simulated run.

**Cost.** A lagging validator counts as late for those closes.

**Second case.** A validator that keeps up with the blocks, but does not receive one owner's batches, still votes. With a delay of 5 s on that one link, the liars and their leader
left 36 of the owner's 69 batches out of every block. Clients that could fail over hid it.

The blocks' other votes list those batches. A validator now fetches them from those voters if the owner is silent or over 1.3 s of round trip away, and all 69 commit.
It asks for the signature first, so that an invented id cannot use up the owner's limits. The leader can still delay such a batch for the few blocks that this takes.
An overloaded or lagging validator fetches nothing.

**Tests.** `censorship-with-lossy-voters.toml` and `no_batch_is_censored_with_the_votes_of_a_validator_that_its_owner_cannot_reach`.
