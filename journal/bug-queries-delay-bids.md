# One address's queries made another's bids late

**Found by** an independent model tester. With 900 connections of 64 account queries each, 7 of 10 HTTP bids sent 400 ms early were late.

**Cause.** A connection took its address's turn only after it had spawned its queries. All of them then stood in the client thread's
first-in, first-out queue, ahead of the gateway's submissions.

**Rejected.** A limit on the queries in progress per address: queries that wait for a disk or a stalled reader would hold it against the address's other clients.

**Fix.** A connection takes a turn before it reads queries, and each query takes one before it starts. A waiting query is not runnable, and
is small, because its state is allocated only when it starts.

**Cost.** One address starts one query per round of the scheduler.

**Test.** `a_query_overtakes_the_backlog_of_another_address` in `crates/dalton-node/src/server/listener.rs`. Before the fix, all 12,800 of the other address's queries came first.
