# Slow, lossy links still pause commits for over 2 s

**Found by** an independent model tester, on 24 processes of a busy host, while it checked [the fix for full links](bug-full-links-stop-commits.md).

With 8 Mbit/s per validator and 2% loss, a partition or the end of a pause stopped commits for 2.1 to 2.6 s, in two runs. At 30 Mbit/s the same faults passed. Before that fix the pause was 11 s.

**Open.** It is not traced, and has no attempt.

**Test.** `known_issue_slow_lossy_links_delay_the_recovery_from_a_partition_in_some_seeds` cuts off half of the simulated validators for 2 s. Seeds 1 to 8 recover in 1.5 to 2.4 s, and four miss the 2 s.
At 30 Mbit/s seed 1 takes 0.8 s instead of 2.4. A pause or a partition of the leader and six others gave gaps of 1.1 to 1.8 s in six runs.

The same runs confirmed the fix on processes: an overload at 10 Mbit/s paused commits for 0.86 s instead of 30.6 s, and no fast link was taken for a slow one. They also showed a cost of the relays:
on slow links in one region, pausing one follower stopped commits for 0.73 s in one of two runs, against 0.16 s before.
