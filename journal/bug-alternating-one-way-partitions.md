# Alternating and rotating partitions let blocks commit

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
as they did before. The next section fixes that.

**Cost.** Two small datagrams per link and block: 12 to 23% more packets in four scenarios. The median commit lag was unchanged without loss. It rose from 258 to 260 ms at 5% loss,
and from 868 to 908 ms for a bare quorum with bursts of loss (three seeds each).

## Rotating partitions

A quorum must now echo the same probe. Under two-way partitions, all its recipients were then on the sender's side when it left, however short the phases are.

**Wrong guess.** That rule alone changed nothing: 22 forbidden commits, as before. The commit votes followed each opening of a link by a few milliseconds. A cut link's congestion window
is full, so the probes had waited in the send queue for their phase. Frames of up to 16 bytes now bypass the window and the pacer, as acknowledgements do.
`rotating-partitions.toml` went from 22 forbidden commits to none, and `rotating-partitions-without-gaps.toml` from 15 to none.

**The cost is in a bare quorum under loss,** which needs a round in which no packet is lost. Two more changes recover most of it.
A repeated probe is sent in up to six packets. And commit votes of more than `f` stake prove that an honest validator had its echoes, so only about half of the quorum needs such a round.
The table has the median commit lag in ms, for 11 of 16 validators in six regions, over three seeds.

| Rule | 1% loss | 5% | 20% | 5% in bursts of 100 ms |
| --- | --- | --- | --- | --- |
| Echoes of any probes | 424 to 439 | 506 to 546 | 1,242 to 2,486 | 850 to 1,072 |
| Of one probe | 458 to 493 | 659 to 667 | 12,526 to 15,749 | 1,016 to 1,377 |
| And copies | 460 to 467 | 608 to 614 | 1,217 to 4,804 | 1,677 to 4,261 |
| And votes of more than `f` stake, as shipped | 429 to 468 | 493 to 519 | 1,107 to 1,396 | 907 to 996 |
| Or the vote of any one validator | 425 to 440 | 460 to 478 | 1,108 to 2,294 | 840 to 1,105 |

The last rule is cheaper, but one liar would undo the fix. The shipped one sends 10 to 13% more packets at 1% loss, and 38% more at 5%. In runs of 30 s at 20% loss its lag was 1.7 to 3.1 s instead of 1.4 to 1.6 s.
With 43 of 64 validators and 5% loss, one run had 794 ms instead of 825, with 69% more packets. With that loss in bursts it had **11.0 s instead of 2.3 s**, and both rules missed the 2 s between commits.
Copies do not help there, and no validator then reaches a whole quorum at most instants.

Echoes that also name the previous probes would halve the number of packets that must pass. We rejected that by reasoning: rotating one-way partitions could deliver them in turn.

## No protocol closes every case

Suppose that a protocol commits whenever a quorum is connected, and never without an instant at which a quorum can send in both directions. Split the validators into halves W and E, neither a quorum.

1. Execution A has no fault and a delay `d` between the halves. The protocol must commit a new block, after finitely many packets.
2. Execution B is A with every event in E later by `e`, and E's clocks behind by `e`. The delays are `d + e` eastward and `d - e` westward. Only finitely many values of `e`
   make an eastward and a westward packet leave at the same instant. Take another one, below `d` and 1 ms. Let `g > 0` be the least time between two such departures.
3. Execution C is B with each direction cut at all times, except within `g / 3` of a departure in that direction. The two directions are never open together.

C drops no packet. Every validator receives the same packets at the same readings of its clock as in A, so with the same random choices it commits the same block. That contradicts the assumption.

**What that does not prove.** It covers the promise, not each schedule. `overlapping-one-way-partitions.toml` (`d` = 100 ms, `o` = 10 ms) drops packets, so it differs from A.
It does equal a network whose switch at the eastern end works in both directions for 90 ms of every 200. A protocol may refuse both, and then stops on such a link too.

**Tests.** `alternating-one-way-partitions.toml` (10 forbidden commits, now none) and `a_commit_vote_needs_echoes_of_a_probe_since_the_close_and_lost_probes_are_repeated`.
`overlapping-one-way-partitions.toml` remains an expected failure. Its blocks have a quorum's signatures, so agreement and durability hold.

## Bursts of loss in a bare quorum

This exemption was in release 0.5.0, and [rounds](#rounds-of-simultaneous-probes) have replaced it.

Only the probe's own delivery rules out two-way partitions. So an echo now also reports which of the last 32 probes arrived, and an eighth of the quorum may report a probe that way.
That halves the directions that must work together. Clusters of up to 10 equal validators keep the old rule. The cost: one-way partitions that mute an eighth of the quorum at a time no longer stop commits.

`bare-quorum-loss-bursts.toml` with 44 of 64 validators, one run each:

| Rule | Median commit lag | Longest gap | View changes |
| --- | --- | --- | --- |
| Every echo of one probe | 6,878 ms | 11,968 ms | 11 |
| Later echoes count, with a window of 8 probes | 1,749 ms | 4,013 ms | 12 |

**Still open.** Each phase waits up to 0.5 s for a retransmission on some link, because a vote's copy leaves within the same burst. The timeouts do not allow for that, so views fail. Later copies were not tried.

**Two bytes mattered.** The first version made a probe 12 bytes instead of 10, and `overload-links-fivefold` then left a validator unconfirmed in 4 of 6 seeds instead of none. That was not traced. The sizes are now unchanged.

**The independent check advised against it**, because it narrows `quorum_required`. It stays for now. Without it, bursts of 5% loss stop a bare quorum, which breaks `recovery`, and such loss is far likelier than
one-way partitions that rotate within a round trip. Agreement does not depend on either rule.

## Rounds of simultaneous probes

An echo shows the reverse direction one delay after the forward one, and that is the gap through which overlapping partitions passed. So the reverse direction is now shown by the peer's own probe for the same instant.
That is the rule that failed above. Its probes had waited in a send queue, as we guessed then, and tiny frames no longer do.

Simultaneous probes also give a safe way around single lost packets. A peer whose probe was lost counts if more than `f` stake, whose own probes arrived, reports it. Under a one-way partition those witnesses are on this validator's side,
so they have not heard the other side either. The own probe must still reach a whole quorum, which keeps the exact argument against two-way partitions. The exemption for an eighth of the quorum is gone.

| Case | Before | After |
| --- | --- | --- |
| Forbidden commits in `overlapping-one-way-partitions.toml` | Up to 24 | None, in three seeds |
| The same in the three alternating and rotating scenarios | None | None |
| The same in `alternating-pauses.toml` | Up to 24 | 10 |

**What remains** is what the proof covers. A round's probes leave within the clocks' error and the timers' lateness of each other, which is its `e`. Pauses are a case of the same proof: take execution A, and pause each validator
whenever it has nothing to do. No event is delayed, so the block commits, although no quorum runs at one instant. Four validators on one processor core are such an execution.
A protocol could refuse long pauses by ignoring late probes. That would [halt a connected quorum with a late timer](bug-late-timers-halt-quorum.md), which is the worse bug, so `alternating-pauses.toml` stays an expected failure.

**Cost.** No packet more without a fault. While commit votes wait, each link carries a report of about 180 bytes per round, and a vote waits up to 50 ms for the next round. The bound on an overlap is now the spread of a round instead of the one-way delay,
which is weaker only on a LAN. Without [later copies](bug-no-commits-under-severe-loss.md#the-fix), the rule alone made `bare-quorum-loss-bursts.toml` miss the 2 s in 9 of 10 seeds instead of 4.

**Tests.** That scenario without its mark, `one_way_partitions_that_rotate_confirm_no_round` and `a_commit_vote_needs_both_directions_in_one_round_and_rounds_are_repeated`.
