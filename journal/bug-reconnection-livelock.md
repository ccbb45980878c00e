# A backlog over 32 MiB ended every new session

**Found by** two independent model testers, on real processes.

**Symptom.** A validator that had admitted 10 MB/s for 6 s without a commit aborted each new session at once, with "the Bulk send queue is full".
If the quorum needed it, the chain stayed halted until its restart. An epoch entry had the same effect.

**Cause.** A new session began with a resend of all uncommitted own batches, up to 110 MB, into a queue of 32 MiB whose overflow ends the session.
Only a commit shrinks that backlog, and a commit needs a session. Answers to batch requests from the pool ignored the queue too.

**Fix.** `SendQueues` estimates each queue from the last link status and the batches sent since. A resend is a list of ids that continues at each link status while
the queue holds under 512 KiB, so requested blocks and batches no longer wait behind it. Answers pause at 8 MiB. A larger queue was not tried: the backlog grows
with the configured capacity.

Proposals and retained time votes are still resent at once, on the 16 MiB `Control` queue. A leader stops proposing at 8 MiB, and sends no time votes to followers.
That is an argument from the code, not a test.

**Cost.** A resend moves 512 KiB, or one larger batch, per 50 ms and peer.

**Tests.** The simulator scenario `reconnection-with-backlog.toml` had a commit gap of 99 s, to the end of the run, and now recovers 0.8 s after the partition.
`answers_wait_for_space_in_the_send_queue` covers the server. The testers' scripts now commit after 0.11 to 0.16 s, also with all validators up and with the epoch trigger.
