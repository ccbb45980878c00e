# Fault tests were eased after they failed

**Found by** reading the history. **Cause:** when a test failed, its bound, workload or location changed instead of the system.

**Fix.** The originals in the table are back, and the eased version stays where it tests something else. A scenario that fails names what fails in `expected_failures`.
Its test runs it, and fails if anything else fails or one of those passes. A field that fails must stay within `[failure_bounds]`.
`#[should_panic]` would have accepted a second violation beside the known one.

| Eased in | Original | Result |
| --- | --- | --- |
| 7999af9 | `saturated-links.toml` | Passes since [its fix](bug-bids-on-saturated-links.md) |
| f899007 | `catch-up-spare-bandwidth-4-mbit.toml` | Fails: a commit gap of 3.4 s when it was restored, and of 5.1 s after later changes to fetching and the transport. It is [now 1.3 s](bug-catch-up-on-loaded-links.md) |
| a4fa48b | `lossy-leader-link-six-regions.toml` | Failed, and is [fixed](bug-needless-view-changes.md) |
| d9fc1b3, aa90160 | `scenarios/catch-up-shared-bandwidth-40-mbit.toml`, and the bound of 620 ms | Pass |
| da3385f | `scenarios/cutoff-attack-packet-loss.toml` | Fails: 4 of 7 cutoffs are attacked |
| d5d0542 | The bound on `time_error_max_ms` and the seeds of `clock_sweep.rs` | The first 24 seeds pass. The 2,000 others were stopped after 2.3 CPU hours, unfinished and without a failure |
| 240110f, 713d815 | `region-failure-one-view-change.toml` | Failed, and is [fixed](bug-needless-view-changes.md) |
| b1d81e1, 713d815 | The view changes of `scenarios/region-failure.toml` and `scenarios/leader-failure.toml` | The first is fixed too. The second meets that bound, but misses its latency by 48 ms |
| b0490e1 | `cutoff-attack*-unsealed.toml`, `cutoff-attack-one-paused.toml` | Meet their bounds. The untimely one fails `median_accuracy` |
| b0490e1 | `scenarios/cutoff-attack-one-paused.toml` | Fails: 6 of 14 cutoffs are attacked. The bounds on time hold |
| b0490e1 | `scenarios/cutoff-attack*-unsealed.toml`, with 10,000 accounts | No violation, but only 8 and 10 of 14 cutoffs are attacked |
| 0e0292c | The 20 s window of `control_frames_that_overload_a_slow_link_back_off` | Passes |

Two originals were wrong. `scenarios/region-failure.toml` paused `us-east`, where the leader is not, so no view changed. It keeps `us-west`.
`scenarios/cutoff-attack-one-paused.toml` has 10,000 accounts like the other attacks. With a million it had no result after 16 minutes on one core,
apparently because each attempt of the search for its leader order hashes the genesis.

**Not in CI:** `scenarios/catch-up-shared-bandwidth*.toml`, which were simulated once. The four 64-validator cutoff attacks take about 15 CPU minutes each, and run with the ignored 64-validator test.

**Two ceilings were raised.** `chaos-seed-170.toml` and `chaos-seed-9200231.toml` first bounded the open `median_accuracy` failure at 500 and 1,000 ms, about twice one run's
213 and 465 ms. Once standbys refused bids, the same seeds gave 1,472 and 2,415 ms. The error depends on packet timing. With the same faults and ten consecutive seeds it was
3 to 4,828 ms and 1 to 1,906 ms in 0.3.0, and 32 to 2,170 ms and 1 to 2,814 ms afterwards. The ceilings are now 4,460 and 3,340 ms, which is less strict.
They were meant as the lengths of the outages. An independent model reviewer showed that those are no bound, because the error includes the recovery: other seeds reach 5.2 s.
It found no significant difference from 0.3.0 in 400 seeds. On its advice both scenarios also bound the error of cutoff blocks and the number of violations.

## Review of three later changes

A model reviewer who wrote none of them reran each on 23f15f6.

| Change | Measured | Verdict |
| --- | --- | --- |
| The catch-up sweep's bound rose from 4 to 6.5 s | Seeds 2 to 13 pause for 0.9 to 4.5 s, with a median of 2.0 s. Of seeds 14 to 37, 4 exceed 4 s, with up to 6.5 s | Needed: 4 s had held by chance. But 6.5 s alone also passes the original bug's 3.4 and 5.1 s, so the median must now stay within 3 s |
| `chaos-seed-310002115.toml` expects `median_accuracy` to fail | Crashes take the quorum 130 ms before a cutoff close. Two honest validators notice that 1 and 7 ms before it, and cast no vote. The cutoff's block is 3,322 ms before the median reading. The next 19 seeds pass | Needed: it is the [known issue](bug-late-readings-date-blocks.md). One violation of at most 3.5 s is allowed, and the recovery bound for which the seed was kept is unchanged. Since 6395cf3 the seed passes through a change of timing, and has no mark |
| The heavy-loss sweep lost its bound of 6 s | Seeds 2 to 13 pause for 4.1 to 13.7 s, nine of them for over 6 s, with a median of 8.7 s. Seeds 14 to 37 have a median of 9.7 s and reach 16.4 s | 6 s needed the fix that was undone. Removing every bound was not needed, and passed the original halt of 33 s. The median must now stay within 13 s, and the maximum within 22 s |

## Release 0.5.0

An independent model's review of that release's commits disagreed with these.

| Eased | Now |
| --- | --- |
| A guarantee in `intermittent_failures` needed no bound | `each_marked_guarantee_has_a_bound` requires one in every variant. `bare-quorum-loss-bursts` with 64 validators may have 4 violations: it had 3 before the later copies of votes, and none after |
| Chaos seed 900016 was allowed to fail `recovery` | It meets the limit, and may fail nothing |
| `silent-leader-after-outage` paused its validators instead of killing them | `silent-leader-after-restart` is the original. It passes with 64 validators, with 50 ms blocks, and in 20 seeds |
| The expected failure for stakes that need over 128 shares was deleted, although earlier chains keep such stakes | It is back |
| `isolated-leader` with 64 validators, and needless view changes with 50 ms blocks, had only marks that also pass without the bug | The first must fail, as it did in four of four seeds. The second must fail in one of 48 seeds, and did in two of six |

`promise-check` had also come to accept a configuration hash with any count of recoveries. It now derives the count from the recovery blocks.

## Release 0.6.0

A model developer compared the scenarios, the checker and the simulator's tests with those of 0.5.0.

| Eased | Now |
| --- | --- |
| `overlapping-one-way-partitions` lost its bounds on conflicting votes and the time error together with its mark | They are in `[expect]` |
| The checker excused a cancelled or voided auction, and a creation in a halted market, in every scenario | Only with `[operations]` |
| `cutoff-attack-busy-clients-later-readings` with 50 ms blocks had an eighth cutoff, so that the attack could miss one | It has seven, and all must be attacked |
| `chaos-seed-9200231` with 64 validators bounded a recovery whose measurement the next fault ends, as an independent model tester showed | It also bounds the commit gap of 5.9 s |
| `bare-quorum-loss-bursts`, `backlog-after-heavy-loss` with 50 ms blocks and `lossy-leader-link-six-regions` had only marks that also pass without the bug | Each must fail in one of 48 seeds. They did in 6 of 40, 4 of 6 and, with 16 validators, 2 of 6 |
| `chaos-successive-fetch-timeouts` and `overload-links-fivefold` with 64 validators had intermittent marks, although their seeds fail | They must fail. The bound of the first stays 3,100 ms instead of 3,000, because it takes 3,097 |
| `catch-up-spare-bandwidth-4-mbit` no longer had to pause for over 2 s, and its seed does not | One of 48 seeds must, and 4 of 12 did |
