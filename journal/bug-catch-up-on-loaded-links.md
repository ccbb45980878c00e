# A catch-up over 70% used links is too slow for the quorum (open)

**Found by** `catch-up-spare-bandwidth-4-mbit.toml`: commits paused for 5.1 s, and 1 s is expected.

**Causes that are fixed.**

- Backpressure needed backlogged links to a majority of the stake. With one of four validators down it never started, and the clients that moved to the others
  kept the links overloaded for 18 s. Unreachable and lagging peers now count toward that majority. Transfers also wait while the quorum needs a peer's fetch.
- The first requests timed out behind resent batches and were repeated, and batches above the gap were requested first. That wasted 2 s.
- `Bulk` used about 88% of the links. Bursts of 32 KB looked like a queue, and a queue on the reverse path shrank the window repeatedly.
  Bursts now scale with the rate, and a queue shrinks the window no further than to the delivered rate.

**Failed attempt.** That lower bound and the link's rate limit first raised the p99 of chunks on a shared uplink from 40 to 273 ms, because `Bulk` kept its share after an overflow. It now yields a quarter at once.

**Cost.** Beside a catch-up on a shared uplink, the median chunk waits 18 ms instead of 9. While no commit waits, a silent source is replaced after at least 1.15 s.

**Still open.** The pause is 1.3 s, and over 2 s in some other seeds. After packet headers, votes and blocks, the three links carry about 1,400 KB/s of batches, and the load is 1,050.
The backlog of 6.6 MB therefore takes 19 of the scenario's 20 s even if no byte is wasted. The validator is still several blocks behind when the quorum needs it.

**Tests.** The scenario expects `max_commit_gap_ms` to fail. `a_stopped_peer_counts_as_a_slow_link` and `a_peer_that_receives_no_batches_counts_as_backlogged_but_starts_no_backlog` cover the backpressure.
