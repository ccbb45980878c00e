# A silent batch source kept honest validators over a second behind

**Found by** chaos seed 730001531 (`timely_inclusion`), in the simulator. It also contributed to seed 730000461 (`recovery`).

**Symptom.** Four of 14 validators sent each batch to one honest validator and served none. Honest followers committed over a second after the quorum.
Their clients demoted them and moved to Byzantine entry validators, and two auctions' creations then missed the least notice.

**Cause.** A follower requested a new proposal's batch from a Byzantine lister. The others committed the block before that request timed out, so the fetch became a background one.
Those get 1 s more, which was added for [a catch-up's first requests](bug-catch-up-on-loaded-links.md), because they wait behind resent batches.

**Fix.** A batch does not get that second if it was first requested outside a catch-up, for a block that was not known to be committed. Its retries do not either.
The allowance for the measured transfer time is unchanged.

| Seed | Figure | Before | After |
| --- | --- | --- | --- |
| 730001531 | Violations | 10 | 0 |
| 730001531 | p99 latency | 1,389 ms | 1,152 ms |
| 730001531 | Client resends | 179 | 136 |
| 730000461 | Recovery | 2,529 ms | 1,987 ms |

In seven other runs of `selective_batches` with 7 or 13 validators, the resends fell in five and were equal in two. The p99 fell in five and rose in one.

**Cost.** If a link has just become slow, such a request is repeated up to 1 s earlier, which can add a duplicate.

**Tests.** `chaos-seed-730001531.toml`, and `a_request_for_a_new_proposal_keeps_its_timeout_when_the_peers_commit_the_block`.

`chaos-seed-310002115.toml` now passes `median_accuracy`, so its mark is removed. This fix does not address that bug, which `majority-paused-at-cutoff.toml` still shows.
