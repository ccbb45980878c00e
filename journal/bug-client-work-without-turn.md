# One address's handshakes and submissions made another's bids late

**Found by** an independent model tester, in three ways. 1,500 ClientHellos on each HTTPS port, 12,000 split ClientHellos on each binary port,
or 250 forged transfers on each of 3,000 connections made every bid late that another address sent 500 ms early. The close was `complete`.

**Cause.** Code took its address's turn at chosen points: after the first byte, before a query, after 256 submissions. Whatever ran
between two such points stood in the thread's first-in, first-out queue, once per connection. Each earlier fix had added one more point.

**Fix.** `Origin::run_task` wraps every task of a client, on the client thread and both HTTP threads. Each poll takes the address's turn, so an
address has one entry in the run queue whatever the task does. A poll's duration is charged, and an address skips one round of the scheduler
per 250 µs. Without that, the sockets would be polled only after 61 tasks, and an address with slow polls would get more time than others.
The earlier turns remain where they order the kinds of work within one address.

The same kind, found by reading:

| Work | Change |
| --- | --- |
| A new connection at the limit scanned all holders and addresses | The largest address comes from an index, and a newcomer examines 256 holders |
| One poll could read TLS records without end, such as key updates | After 32 KiB without a request, each read ends the turn |
| A verification group counted 16 signatures as one | It counts each |
| A block's proofs, up to a million, were created without a pause | Other tasks run after 4,096 |
| Each submission scanned all connections that await its id | A binary search |

**Rejected.** A turn before each handshake: the client chooses when its bytes arrive, so the work can always move behind the turn.
Skipping rounds after a poll: the task's wake-up would be lost in the wait, or cost another poll.

**Cost.** Two clock readings and a lock per poll. Throughput was not measured, because the machine was saturated by other work.
Clients behind one address still wait for each other, and a client with many addresses gets a turn for each.

**Tests.** `a_connection_overtakes_the_split_handshakes_of_another_address`, `a_connection_overtakes_the_first_submissions_of_another_address` and
`a_group_counts_every_signature_of_a_transaction` in `dalton-node`, `a_handshake_overtakes_those_of_another_address` in `dalton-http`, and
`a_task_overtakes_the_ready_tasks_of_another_address` and `input_without_a_request_is_read_in_several_turns` in `dalton-admission`. The three smaller changes of cost have no test of their own.
