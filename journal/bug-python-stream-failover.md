# Python's stream reached no archive behind 64 validators, and passed no slow block

**Found** by independent model testers: the first on processes, the second by reading the code. A test reproduced it.

**Cause.** The stream tried one node per 0.5 s, and a demotion ended after 30 s, so validator 0 was first again before an archive's turn.
Each node had a fixed 3 s for a block of any size.

**Fix.** Each node is asked once per round, with a backoff only between rounds, and an archive is next after `not_retained`. If the timeout
passes while a large block is arriving, the next node gets twice the time. The extension shrinks as block time passes, and never applies to
a silent node. From the second doubling on, the node is drawn by stake, or five near faulty validators could use up every call's timeout.
Extending the timeout for as long as bytes arrive was rejected: one faulty node could hold the stream for 64 MiB.

**Cost.** The aborted attempts take up to twice the block's own transfer time.

**Tests.** `test_stream_reaches_an_archive_behind_64_validators`, `test_stream_passes_a_block_that_takes_four_seconds`.
