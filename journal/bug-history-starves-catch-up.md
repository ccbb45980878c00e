# Copies of one old block kept a validator from following the chain

**Found by** an independent model tester, on real processes. On one link of 1 Mbit/s for all peers, a validator with a damaged block of 5 MB fell 2,000 blocks behind. It is what [the longer timeout](bug-slow-link-never-fetches-history.md) left.

**Cause.** A timeout does not stop the answer. The next source sent the same block over the same link, which made it time out too, and new blocks waited behind those answers. A record that took over 3 s never lengthened the timeout.

**Fix.** A background request continues while each batch, and the answer as a whole, arrives at 64 KiB/s. The late record of a source that timed out replaces a request that has received nothing. The tester's script then showed a lag of at most 4 blocks, and a ready validator after 100 s.

**Rejected.** Asking no source again before the end of its answer: a request that a new session loses would exclude an honest source.

**Tests.** `a_large_block_crosses_a_slow_shared_link_once`, `a_record_that_takes_longer_than_its_request_is_accepted`.

**Cost.** A slow liar can hold a background request of 4 MiB for 67 s instead of 7 s, and a silent one can take over one more request per turn. Its next turn comes later in proportion.
Below 64 KiB/s, and for the blocks that a restore waits for, copies still share the link.
That stays open: `known_issue_a_large_block_crosses_a_link_below_64_kib_per_second_once`. A lower rate was not tried: it only moves the limit, and lets a liar hold a request for longer in proportion.
A fix needs a message that cancels an answer.
