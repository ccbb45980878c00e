# The checkers excused broken promises

**Found by** an independent model tester, whose scenario halted for 29 s while `dalton-bench` printed PASSED, and by reading the checkers.

**Cause.** The 2 s limit became 20 s under any delay, loss, slow disk or nearby fault, plus a growing timeout per Byzantine leader. Bids were skipped if the load ever
exceeded a link, or if an auction's creation failed beside any Byzantine validator. An untimely block could have any time among the honest readings, however late.

**Fix in `dalton-bench`.**

- Every wait is judged. The limit grows only by what injected delay and sync time cost the fastest honest quorum ([docs/reports.md](../docs/reports.md#checks)). The trips and
  syncs were counted from the protocol before the first run, and not tuned. They assume a view change, and that every trip crosses the delayed link.
- `recovery` has no allowance for Byzantine leaders. `fair_capacity` keeps it, because that promise assumes an honest leader.
- `median_accuracy` compares every block with the median honest reading. It is a check of its own because about a fifth of the chaos seeds fail it, and
  an expected failure of `time_accuracy` would hide a wrong clock. The first version also judged a chain's first blocks, whose voters are still connecting and vote for different closes.
- The false alarm of chaos seed 310001334 came from an update that set a stake to its old value. It replaced the sealing key, but the checker saw no change.

**Fix in `promise-check`.** A recovery counts from the restart command. A fault excuses a bid only if it can have affected it, which cut the skipped bids of one recording from 65% to 36%;
7 of its 16 faults leave no quorum. The first version blamed a validator that was still rejoining. Backdating is judged by the slowest clock that the statuses allow.

**What it showed.** Of chaos seeds 0 to 300, only 170 misses the limit. Seed 9200231 takes 3.2 s to recover, as it did in 0.3.0, whose checker reported only a later 2.2 s.

**Tests.** `checker/tests/timing.rs` checks each limit to the millisecond. `silent-source-after-pause.toml` is the tester's scenario, whose halt is fixed.
Also `chaos-seed-310001334.toml`, `test_fault_excuses_only_the_bids_that_it_can_affect` and `test_backdating_is_judged_by_the_measured_clocks`.
