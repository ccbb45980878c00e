# Commits pause while half of the packets are lost (open)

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

**Still open.** The longest pause was 5 to 16 s in 13 seeds. [Bounded copies](congestion-control.md) have shortened it.

**Tests.** The scenario and `loss_of_half_the_packets_causes_only_its_expected_failures_in_other_seeds` expect the failure. `copies_of_a_light_control_load_fit_a_slow_link_under_heavy_loss` bounds the copies.
