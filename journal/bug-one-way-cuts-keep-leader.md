# One-way cuts at an honest leader paused commits for up to 3 s

**Found by** independent model testers, on processes at 170 ms one way. The second and third causes showed in the simulator, in a chaos seed and in the first fix's test with 50 ms blocks.

| Cause | Fix | Longest gap, simulated |
| --- | --- | --- |
| A leader that lost one direction of two links still heard a quorum. The reported links then counted only after the base timeout of 1.4 s | They count once commits have paused for 300 ms, except in an overload | 2,617 to 1,961 ms in six seeds |
| | A validator announces a newly silent peer at once if commits are paused, not with its next heartbeat | 1,812 ms in 21 seeds |
| A leader that receives nothing gets no acknowledgements, so one lost packet blocked the stream with its status. Its keepalives bypass that stream, and hid the fault until the commit timeout | A keepalive says whether its sender hears a quorum | 2,278 to 1,325 ms in six seeds |
| A close had a quorum only with a voter that the leader could not reach. The leader named only reachable voters in its inquiry, and the others reached that voter and so did not skip the close | The leader names unreachable voters too. A peer asks those that it reaches | 2,274 to 1,506 ms in that seed, and at most 1,763 in 24 |

**Rejected by reasoning.** An isolated leader could send no keepalive, but its contact probes also count as messages. Peers could skip a close for the voters that the leader cannot reach, but a Byzantine leader could then have timely closes skipped.

**Cost.** One more status per validator when a peer falls silent during a pause, and one more kind of peer message. With one bad honest link, `f` liars that report cuts can replace a leader after a pause of 300 ms instead of a timeout.
An inquiry decides one close per two round trips, so a leader that needs many is replaced as slow.

**Tests.** `leader-with-one-way-cuts.toml`, also with 50 ms blocks and in 20 other seeds, and `leader-without-acknowledgements.toml`. Each fails without its fix.
