# Alternating one-way partitions let blocks commit (partly open)

**Found by** reading the promises against the design. Two halves of a cluster take turns at being able to send. In between, both directions are cut for
an *overlap* `o`. The one-way delay is `d`, and the simulator drops a packet by the time at which it is sent.

**Cause.** A commit vote needed only some message from a quorum in the last 250 ms. Votes are retransmitted, so each phase delivered a part of them.

**Wrong guess.** A first sweep found commits only with `o < d`. With phases of 10 to 30 ms they also occur with `o > d`.

**Attempts.** Each rule delays a commit vote until it holds for a quorum, at some time since the block's close. The table counts the runs with a forbidden commit.
The first sweep has `o > d` throughout: round trips of 2 to 200 ms, phases of 10 to 400 ms and overlaps of 2 to 260 ms. The second mixes both cases.

| Rule | Of 160 | Of 60 | Packets, 16 validators under loss |
| --- | --- | --- | --- |
| None | 5 | 7 | |
| An echoed datagram probe, sent every 50 ms | 0 | 4 | 46% more |
| Also a probe from the peer for the same instant of corrected time | 0 | 1 | 46% more |
| An echoed datagram probe, sent at each close and repeated while a vote waits | 0 | 4 | 13% more |

The last rule is the fix. Its four remaining runs have `o < d`. The rule with simultaneous probes still committed 19 blocks in `overlapping-one-way-partitions.toml`,
probably because a probe waited in a send queue; we did not confirm that. It also cannot detect an overlap below the validators' clock error and scheduling delay, so it was dropped.

**What the fix gives.** The prepare and commit quorums share an honest validator. It has executed the block, so a quorum has echoed its probes, sent at most 25 ms before the block's time by its clock.
An echo that leaves at once passes only if the reverse direction is open `d` after the forward one was. So between two fixed halves, nothing new commits if `o` exceeds `d` plus the time for which an echo waits at its sender.

**What it misses.** The echoes may answer different probes. An independent model tester rotated four processes through their three pairings, 100 ms each, and blocks committed at the full rate,
as they did before. `rotating-partitions.toml` is the expected failure. Requiring a quorum of echoes of one probe would make a bare quorum wait for a round without any loss. It was not built.

**Cost.** Two small datagrams per link and block: 12 to 23% more packets in four scenarios. The median commit lag was unchanged without loss. It rose from 258 to 260 ms at 5% loss,
and from 868 to 908 ms for a bare quorum with bursts of loss (three seeds each).

## No protocol closes every case

Suppose that a protocol commits whenever a quorum is connected, and never without an instant at which a quorum can send in both directions. Split the validators into halves W and E, neither a quorum.

1. Execution A has no fault and a delay `d` between the halves. The protocol must commit a new block, after finitely many packets.
2. Execution B is A with every event in E later by `e`, and E's clocks behind by `e`. The delays are `d + e` eastward and `d - e` westward. Only finitely many values of `e`
   make an eastward and a westward packet leave at the same instant. Take another one, below `d` and 1 ms. Let `g > 0` be the least time between two such departures.
3. Execution C is B with each direction cut at all times, except within `g / 3` of a departure in that direction. The two directions are never open together.

C drops no packet. Every validator receives the same packets at the same readings of its clock as in A, so with the same random choices it commits the same block. That contradicts the assumption.

**What that does not prove.** It covers the promise, not each schedule. `overlapping-one-way-partitions.toml` (`d` = 100 ms, `o` = 10 ms) drops packets, so it differs from A.
It does equal a network whose switch at the eastern end works in both directions for 90 ms of every 200. A protocol may refuse both, and then stops on such a link too.
Nor does the proof cover `rotating-partitions.toml`, for which the rule with echoes of one probe is untried.

**Tests.** `alternating-one-way-partitions.toml` (10 forbidden commits, now none) and `a_commit_vote_needs_echoes_of_a_probe_since_the_close_and_lost_probes_are_repeated`.
`overlapping-one-way-partitions.toml` remains an expected failure. Its blocks have a quorum's signatures, so agreement and durability hold.
