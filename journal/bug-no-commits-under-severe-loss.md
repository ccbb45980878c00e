# Nothing committed while half of the packets were lost (partly open)

**Found by** an independent model tester, together with [the backlog after such a loss](bug-backlog-after-heavy-loss.md).

**Symptom.** In `backlog-after-heavy-loss.toml` commits paused for 33 of the 35 s of loss, with 86 view changes.

**Cause.** A vote had one copy, so a quarter of the writes waited for a retransmission, and all later votes and heartbeats behind them. The windows were at their
minimum and full of lost packets, so many copies were skipped too.

**Fix.** While a link loses over 25% and most acknowledgements show no queue, each copy is repeated every 10 ms for 80 ms, and `Control` gets 64 KB more window.

**Failed attempts.**

| Version | Longest pause |
| --- | --- |
| Only the larger window | 23 and 33 s |
| Repetitions with 2 KB more window | 3 to 26 s |
| Repetitions only after two samples of severe loss | Up to 5.3 s. One sample now suffices under a light load |
| Repetitions for 120 ms, at up to 150 KB/s | Up to 3.2 s |

**Cost.** Up to 50 KB/s more on each such link. A policer that drops without queueing looks the same, and gets that load too.

**Still open.** The longest pause is 1.1 to 3.1 s, and over 2 s in five of 13 seeds. Chunks and fetches are not repeated, and transactions during the loss were not measured.

**Tests.** The scenario, and `known_issue_loss_of_half_the_packets_pauses_commits_in_some_seeds`.
