# A burst of block queries took gigabytes of a validator's memory

**Found by** an independent model tester. 1,000 connections with 12 queries each took 2 GiB, and 4,000 HTTP requests took 3 GiB.

**Cause.** On the binary port every query task ran before any writer, and the limit on unsent output evicted only connections whose write
had started. The HTTP gateway loaded every block first, and counted a response only once its turn to encode had come.

**Rejected.** Making queries wait for space in the shared limit: stalled readers would then delay everybody's queries by a write timeout.

**Fix.** An address loads one block per round of the scheduler, so writers run in between, and eviction also takes unstarted writes, last.
The total then exceeds its limit by at most one reply. An HTTP request takes one of 32 slots, and one of its address's 8, before it loads a
block, and holds it until its response is counted. Archive nodes share both.
At first a request for a header took a slot too, and a tester measured 0.9 s for `/v1/blocks/latest` behind other clients' pages. It now takes none.

**Cost.** One address has at most 8 HTTP requests for blocks in progress. A burst still closes the slowest readers.

**Tests.** `output_stays_within_its_limit_before_any_write_has_started` in `dalton-node` and `a_burst_of_requests_loads_few_blocks_at_once` in `dalton-http`.
