# One client took gigabytes of a validator's memory

**Found by** an independent model tester, in three ways: 30 connections whose replies waited for their filter (2.5 GiB), unread HTTP account
streams (13 MiB each), and 4,000 bodies to `/v1/submissions/frames` (1.7 GiB).

**Cause.** Only the last buffer before the socket was counted, in one limit per port, and only where a route remembered to do it.

**Fix.** A node has one budget of 384 MiB, the sum of the two former limits. It is charged where all routes pass: the socket, the frame reader,
every task, every reply of `answer_permitted_query` and `StreamSender`, the output buffer, and the gateway's pipes, sessions and bodies.
A reservation cannot fail. Above the budget, connections of the largest address are evicted, which ends all their tasks on all threads.
The frames route also takes the queue limits of the JSON route, and HTTP sockets no longer keep megabytes of unsent output in the kernel.

The test of all routes then found more, which reading had missed:

| Finding | Change |
| --- | --- |
| An archive grew by 1,101 MiB. Each of its streams holds five decoded blocks, and a displaced stream's reads continue | They are counted, and a stream holds a lookup slot until its first block |
| That alone changed nothing (1,157 MiB): the archive had 229 threads, each with a block and a heap | 16 blocking threads |
| 64 waiting queries per connection were not counted | Tasks are counted |

**Rejected.** Charging allocations in the global allocator: a buffer is often freed by another thread or task than its owner's, so each
allocation of the process would need a tag, and a node in another program would have no budget. Waiting for space: stalled readers would delay everybody.

**Limits.** Resident memory grows by more than the budget, because the allocator keeps freed pages per thread and connections have a fixed size.
A value that a new query assembles across several disk reads must still be counted by that query until it becomes the reply.

**Cost.** A lock per change of a buffer's capacity, and one more pass over each reply to find its size. Above the budget, the largest address
loses connections, where a large HTTP body got `overloaded`. An archive decodes at most 16 blocks at a time for clients.

**Tests.** `stalled_readers_of_every_route_stay_within_the_memory_budget` sends every route and request to a validator and an archive, on 2,048
connections per port. `crates/dalton-admission/tests/tasks.rs` tests the order of eviction, and replaces
`eviction_closes_the_longest_blocked_connections_and_not_the_largest`, whose function is gone.
