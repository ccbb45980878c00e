# Commits pause while half of the packets are lost

**Found by** an independent model tester, together with [the backlog after such a loss](bug-backlog-after-heavy-loss.md).

**Symptom.** In `backlog-after-heavy-loss.toml` commits paused for 33 of the 35 s of loss, with 86 view changes.

**Cause.** A vote had one copy, so a quarter of the writes waited for a retransmission, and all later votes and heartbeats behind them. The windows were at their
minimum and full of lost packets, so many copies were skipped too.

**Failed attempt, undone.** While a link lost over 25% and most acknowledgements showed no queue, each copy was repeated every 10 ms for 80 ms, at up to 50 KB/s, and `Control` got 64 KB more window.
The longest pause fell to 1.1 to 3.1 s, and exceeded 2 s in five of 13 seeds.

A policer also drops without queueing, so the repetitions sustained the loss that enabled them. An independent model tester gave four validators policed links of 30 KB/s and 3 s of 40% loss.
Afterwards the commit gaps grew to 45 s, and none of four runs recovered. Release 0.3.0 had gaps of 0.3 s. The tester proposed bounding the repetitions by the delivery rate, or suspending them periodically. Neither was tried.

**Other failed attempts.**

| Version | Longest pause |
| --- | --- |
| Only the larger window | 23 and 33 s |
| Repetitions with 2 KB more window | 3 to 26 s |
| Repetitions only after two samples of severe loss | Up to 5.3 s. One sample now suffices under a light load |
| Repetitions for 120 ms, at up to 150 KB/s | Up to 3.2 s |

[Bounded copies](congestion-control.md) then shortened the longest pause from 5 to 16 s to under 4.5 s.

## The fix

Traces of the remaining pauses showed three causes:

1. **Bursts.** A burst of 100 ms dropped a vote together with its copy. A link that loses a write and its first copy now spreads five copies over a round trip. While acknowledgements are overdue, it repeats the unacknowledged writes every 50 ms.
2. **Fetches had no copies.** Half of the chunks were lost, so most blocks needed a fetch, and `Bulk` waited for retransmissions that were lost too. Up to 32 KB/s of it are now copied whenever `Control` gets several copies.
3. **The window.** It was at its minimum and full of lost packets, so the copies were skipped. They now have 200 KB/s beyond it, and the originals of `Control` have that allowance too.

Longest pause in ms, and the seeds over 2 s:

| Build | `bare-quorum-loss-bursts.toml` | `backlog-after-heavy-loss.toml` |
| --- | --- | --- |
| Before | 7,436; 4 of 10 | 4,188; 7 of 10 |
| [Rounds of probes](bug-alternating-one-way-partitions.md#rounds-of-simultaneous-probes) | 7,976; 9 of 10 | 3,760; 9 of 10 |
| And 1 and 2 | 2,191; 1 of 10 | 3,719; 7 of 10 |
| And copies that ignore the window | 3,274; 1 of 10 | 1,222; none of 10 |
| And 3 instead | 2,026; 1 of 20 | 1,412; none of 15 |

**A wrong step.** Copies that ignored the window paused 64 validators for 16 s. By the code, the leader's copies then fill the window and the pacer ahead of its proposals.

**With 64 validators** those three still left a pause of 14.8 s, with 40 view changes. A view's start and its backlog of proposals exceed the copies' budget, so each new leader missed its first deadline, and timeouts grow only after 22 of them.
While most of its links lose over 42%, each link of a validator now reports one round trip as queueing, so the validators use the timeouts of an overload. The longest pause is then 978 ms with one view change.

A first version judged each link alone, from 35% on. It raised the p99 of `censorship-with-lossy-voters.toml` with 64 validators from 3.2 to 4.2 s, in one seed.

**Cost.** None without loss. Under such loss a failed leader is replaced as slowly as in an overload, and flow control admits less. A link with bursts sends its `Control` bytes six times for 30 s, unless a queue has overflowed. Under heavy loss the number of copies is bounded as before, so a policer still cannot sustain the loss
unless it passes less than 3.2 times the originals. The window no longer ends that earlier for a link that carries over 16 KB/s of `Control`, as a leader's does with 64 validators.

**A regression.** Overflows of a shared uplink looked like bursts, and the copies raised its drops from 7 to 32% in `network-uplink-limit.toml` with 64 validators. A burst behind a queue no longer counts.

**Still open.** With 50 ms blocks, 6 of 10 seeds pause for 2 to 3.9 s, and 5 of 10 without the last rule. That is not traced, and the variant keeps its old mark and bound.

**Tests.** The two scenarios, `loss_of_half_the_packets_pauses_commits_in_no_seed`, `only_severe_loss_counts_as_a_queue`, `later_copies_outlast_a_burst_of_loss` and `copies_carry_light_streams_through_loss_of_half_the_packets`.
`copies_of_a_light_control_load_fit_a_slow_link_under_heavy_loss` bounds the copies.
