# Python lookups waited 25 s on dropped connections

**Found by** an independent model tester. A firewall dropped a client's connections, and two of four unprepared bids with a lead of 10 s were late.

**Cause.** Only an overdue status query started the [check](bug-dropped-connections-make-bids-late.md). When lookups occupied all dropped
connections, that query opened a new one and was answered.

**Rejected.** Letting an overdue lookup replace the connections would abort lookups that are only slow, again and again.

**Fix.** A GET request is duplicated once, when its node answers a request that started at least 250 ms later. The first response counts.
An unanswered lookup starts a status query every 0.5 s, so that such a request exists.

**Cost.** A node can run a slow lookup twice, and gets up to two status queries per second from that client meanwhile.

**Test.** `test_lookups_that_occupy_all_dropped_connections_are_repeated` failed before the fix.
