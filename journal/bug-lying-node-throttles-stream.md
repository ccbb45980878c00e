# One lying node sets the pace of a stream

**Found by** an independent model tester, on real processes. A validator that passed one entry per page delivered 51 of 1,000 entries in 20 s. The same was known for a block stream that is behind and is served at the pace of block time, and for an archive.

**Cause.** Any progress restarted the account stream's hedge delay. A block stream never compared its height with the chain's.

**Fix.** The delay covers all that the fastest validator has sent, and unused lag carries over to the next page. A validator that is asked in addition stays, even if the liar advances first.
A block stream checks its height every 10 s until it has caught up, and needs twice the pace of block time meanwhile.

**Tests.** `test_lying_validator_does_not_throttle_a_statement`, `test_stream_that_is_behind_leaves_a_validator_that_keeps_the_block_pace`.

**Cost.** One status lookup per block stream that lasts over 10 s. A lying validator can still hold an account stream to about 1,000 entries per second.

**Open.** An archive that sends short pages still sets a statement's pace: `test_known_issue_lying_archive_throttles_a_statement`. No change was built, because both designs fail on paper.
An honest archive ends a page after 2 s, so a liar that waits as long looks like a slow store. A client that drops the slower of two archives lets a liar hide entries by answering first.
Only signed pages, or a proof of completeness, would tell them apart.
