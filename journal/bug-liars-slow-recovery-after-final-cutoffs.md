# Liars slow the recovery from an outage at final cutoffs

**Found by** 428 simulated outages of 4 to 7 validators across one to three [final cutoffs](../docs/cutoffs.md#votes-without-a-quorum). One recovery exceeded 2 s, and two more took 1.7 s.
Those two became the scenarios below. The first one also got a second behaviour for its liar. Both are open.

| `tests/stalls/`, seeds 1 to 20 | Release | Median and longest recovery, ms | Seeds over 2 s |
| --- | --- | --- | --- |
| `liar-after-outage-at-final-cutoffs.toml` | 0.5.0 | 593; 1,965 | 0 |
| | 0.6.0 | 2,314; 2,738 | 13 |
| `liars-withhold-time-votes-after-outage.toml` | 0.5.0 | 1,700; 2,699 | 5 |
| | 0.6.0 | 1,741; 2,098 | 4 |

**The first is a regression**, and a cost of voting without a quorum. In seed 1, release 0.5.0 loses 56 timely bids, 54 of them by refusal, and 0.6.0 loses none.

**Cause.** From the log of seed 1: the next block needs the oldest cutoff's certificate. The liar leads the first view, which lasts 1 s without that certificate. Each later leader takes about 0.5 s for it, of a view of 0.63 s.
The second view also waits for a close at which the liar has withheld its time vote. Validators skip that close 0.55 s after the leader's inquiry, when the view has ended. The third leader commits.
Why the oldest certificate takes longer than the later ones is not traced. With only the batches that have a single holder, 20 seeds take up to 1,983 ms, against 611 on 0.5.0.

In seed 7 of the second scenario, an honest leader loses its view in the same way, during the inquiry into a close of the outage.

**Not tried.** A view timeout that covers the inquiry, or skips that do not wait for it after an outage. Both also change how long a Byzantine leader keeps its view.

**Tests.** `known_issue_a_liar_slows_the_recovery_from_an_outage_at_final_cutoffs_in_some_seeds` and `known_issue_withheld_time_votes_slow_the_recovery_from_an_outage_in_some_seeds`.
