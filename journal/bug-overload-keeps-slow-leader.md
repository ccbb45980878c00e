# An overload keeps a slow leader

**Found** by reading the [overload rules](../docs/recovery.md#overload) against the promise that slow leaders are replaced.

**Cause.** In an overload no validator suspects a leader as slow. The commit timeout has 2 s more, and the leader may fall 30 s further behind. Those rules exist because
on CPU-bound machines each timeout added a view change to the queues that had caused it. They also cover a leader that is slow on purpose.

**How it shows.** In an overload the pacemaker keeps a leader that commits one block of 150 ms per second. We also simulated four validators on links of 1 Mbit/s:

| Load | The leader delays proposals by | Delayed proposals in the run |
| --- | --- | --- |
| 50 transfers per second | 1 s | 5 |
| 2,500 transfers per second | 1 s | 5 |
| 2,500 transfers per second | 400 ms | 24 |
| 2,500 bids per second | 1 s | 19 |

The leader was replaced in each, so no simulated cluster showed the whole 30 s. Probably pacing ends the overload first; the simulator has no CPU limit that would sustain it.

**Fix.** The 30 s are deleted. Admission control keeps an honest leader's lag far below the remaining 4 s plus the timeout, and if flooders cause a backlog that no leader can drain, the
allowance doubles with each view. Eight processes on two CPUs, at five times what they commit, changed no view in two runs, with a worst second's p99 of 2.2 s.

**What remains.** In an overload nobody suspects a leader whose lag stays within those 4 s, because the overload alone causes half as much.

**Test.** `a_slow_leader_is_replaced_in_an_overload_too`.
