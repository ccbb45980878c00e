# A burst on very slow links stops commits

**Found** in an intermediate build of [the fix for saturated links](bug-bids-on-saturated-links.md), and reproduced later in the simulator. It is [partly fixed](bug-full-links-stop-commits.md).

Seven validators in six regions get 7,000 transfers per second for 1.5 s, with no cutoff near:

| Bandwidth | Seeds | Longest commit gap |
| --- | --- | --- |
| 1 Mbit/s per link | 1 | 0.6 s; 1.4 s with 10,000 transfers of 1,000 bytes per second |
| 8, 4 and 2 Mbit/s per validator, shared by its six links | 1 each | 0.5, 1.0 and 1.8 s |
| 1 Mbit/s per validator | 8 | 7 to 46 s |
| The same, and 20 transfers per second follow for a minute | 6 | 31 to 149 s. Four runs ended before the validators converged |
| 1 Mbit/s per validator, 20 transfers per second and no burst | 1 | 0.2 s |

0.3.0 did not converge in any of three seeds at 1 Mbit/s per validator.

**Cause.** An owner paces its transfers only once the links report the overload, and has by then admitted far more than they carry. In one logged run with a burst of 2,000 per second,
64% of all packets were dropped. Sessions ended as silent or for a supposedly smaller MTU, and validators lost their quorum about 150 times. Why the loss outlasts the burst for so long is not diagnosed.

**Partly fixed** by [the new congestion control](congestion-control.md). The slow start that precedes a cutoff could apply always, but it [delays bursts on fast links too](bug-burst-delays-transfers-before-cutoff.md).

**Test.** `a_burst_on_very_slow_links_does_not_pause_commits`.

## What is open

That test has one seed and queues of 100 ms, and the fix was taken as complete. An independent model tester then stopped seven processes for 23 and 41 s with queues of 400 ms, and 0.5.0 for 26 s.
In the simulator:

| Cluster on 1 Mbit/s per validator | Result | Test in `link_overload.rs` |
| --- | --- | --- |
| 7 validators, queues of 100 ms | 2 of 14 seeds pause for 4 s | `..._pauses_commits_in_some_seeds` |
| | 3 of 14 skip a close at which a quorum voted | `..._skips_a_close_in_some_seeds` |
| | 1,653 to 4,420 accepted transfers expire, in three seeds | `..._expires_accepted_transfers` |
| Queues of 400 ms | A pause of 90 s | `..._with_long_queues_stops_commits` |
| 10 validators | Commits stop for the whole run, in the one seed without the burst too | None |

In the one logged skip, no inquiry had failed. So the skipping validators presumably took their congested peers for unreachable.
The long pauses are not traced, and no fix was attempted. By the tester's reading, a link without loss keeps `MIN_DELAYED_BYTES_PER_S`, which is twice this uplink.
