# HTTP bids waited for the commit of their address's transfers

**Found by** an independent model tester. After 2,500 chunked transfers, or 400 requests of 300 transfers, bids from the same address with a
lead of 800 ms were late.

**Cause.** The [limits per address](bug-http-submissions-delay-bids.md) put bids and transfers in the same queues, and held each permit until the
commit. A chunked body counted as 128 KiB for that long.

**Rejected.** Classifying a body by its first bytes would keep the others unread, but miss a bid that follows transfers.

**Fix.** The read permit ends with the read. Each chunk is scanned for a bid or withdrawal. A body with one has a separate limit and never waits
for it. Other bodies wait in memory, in a bounded queue.

**Cost.** An address's bodies are refused as `overloaded` beyond 64 MiB of queued ones, or 32 MiB of unanswered ones with bids. They used to wait
unread. A bid still shares the thread with the reading and parsing of its address's earlier bodies.

**Tests.** `bids_do_not_wait_for_the_commit_of_transfers_from_their_address` failed before the fix.
`a_submission_beyond_the_queue_of_its_address_is_refused` and `bids_and_withdrawals_are_detected_across_any_chunk_boundary` cover the new parts.
