# One address's connections made another's wait for seconds

**Found by** an independent model tester. One address opened and closed connections as fast as it could, and 8 of 30 bids on another's new connections were late behind a `complete` close.
With three flooding processes, 43 of 60 new connections took over 200 ms to their first answer, with a median of 2.1 s and a maximum of 10.6 s.

**Cause.** All addresses shared the kernel's accept queue, which precedes every turn. While it is full the kernel drops handshakes, and a client repeats one after 1 s.

**Fix.** Each port has five listening sockets in one `SO_REUSEPORT` group, and accepts from them in turn. A classic BPF program directs every address to the first.
An address with 64 connections since that queue was last empty is directed to one of the others, until that is empty. No connection is refused for it.
A queue that may have been full sets the [overload flag](bug-bids-wait-before-first-read.md).

Under the same flood, no connection took over 42 ms on the HTTP port, or over 14 ms on the binary one.

| Failed attempt | Why |
| --- | --- |
| Reset the connections of the address that has filled the slots, while the queue is congested | 41 of 60 were still slow. The flood's closed connections free their slots, and three cores connect faster than one accepts |
| Drop the address's handshakes with a socket filter | The kernel permits a filter on a TCP socket only to a privileged process |
| A fixed hash of the address over the queues (not built) | A fixed fraction of the clients would share the flood's queue |

**Cost.** Four more descriptors per port. Over four addresses with bursts share the separate queues, and those beyond 64 stay in the first.
Another process of the same user could join the group, but a second node still fails to bind the port.

**Test.** `a_new_connection_overtakes_the_queued_ones_of_another_address`.
