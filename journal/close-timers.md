# Several timers for one close

## Problem

On 64 machines whose clocks were within 2 ms, the leader's influence was 16 ms at p99, and the readings of one close were 17 ms apart. So the timers were late, not the clocks wrong.
The close thread already had a real-time priority, which does not help while the hypervisor has suspended its CPU.

## Design

Up to four threads wait for each close, on disjoint sets of CPUs, and the first that wakes takes the reading. They wake 150 times per second instead of 35.
Spinning was not tried: a spinning CPU is suspended too.

## Measurements

These are from the first implementation, on release 0.5.0. They were not repeated.

20 validators on 12 vCPUs, alternately. The host withheld a different number of those cores in each run.

| Threads | Close spread at p99, ms (withheld cores) |
| --- | --- |
| One | 15.2 (3.3); 3.0 (0.7); 7.5 (2.4) |
| Four | 3.0 (1.6); 0.1 (0.1); 0.1 (1.4) |

With 6 and 10 of the 12 cores withheld, four threads gave 64 and 85 ms, and the second run violated `bounded_influence`.

On another set of 64 machines, at about 40,000 tx/s with auctions, the influence at p99 was 5, 7 and 10 ms in three different scenarios. The old build did not run there.
Machines without an idle core still miss the 5 ms by far: 21 and 39 ms at the cutoff peak, and 78 ms at 200,000 tx/s. That cause was not traced.
