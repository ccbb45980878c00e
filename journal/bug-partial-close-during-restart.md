# A close during a clean restart is `partial` (open)

**Found by** an independent model tester. In [rolling restarts with SIGTERM](promise-check-0.6.md#caveats), 5 of 60 closes were `partial`, against the promise that such a restart makes none `partial`.
Each of those cutoffs passed while a validator was down, or under 0.3 s after its start. No accepted bid was late.

**Cause.** The certificate lacks that validator's cutoff vote, so it is unconfirmed. [The record of a clean stop](clean-stop.md) lets only its next process vote as confirmed.

The status is not wrong: `partial` says that the votes prove less, not that a bid was lost. The manual says that a validator is unconfirmed while it is down.

**Why it stays.** No option was built, because each fails on paper:

| Option | Outcome |
| --- | --- |
| The validator signs its vote before it exits | The vote needs a clock reading at the close. And its next process could accept a bid and crash, which would give a false `complete` |
| It delays its exit until the cutoff | It cannot know how long it will be down, so a later cutoff has the same result |
| The certificate holds its signed stop | A certificate must show that no later process has accepted a bid. A Byzantine leader could use an old stop |
| Peers with more than `2f` stake state the stop in their cutoff votes, and the next process accepts no bid for those cutoffs | Sound, but a new vote format and block rule, whose only gain is the status |

**To avoid it,** restart no validator across a cutoff.

**Test.** `cutoff-during-clean-restart.toml` is expected to fail `unconfirmed_honest_count`. It requires that no bid is late and that only one validator is unconfirmed.
