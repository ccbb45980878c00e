# Where the time goes on 64 machines

Commit 59fb5c7d. Each of the 64 validators had a four-core virtual machine (AMD EPYC), and each of the six regions one of eight cores for its clients. The MTU was 1,500, and a tunnel on each machine added the reference delays.
The hosts were shared, and withheld 8 to 11% of the CPU time. All clocks were stepped to one machine's before each run. The load generator uses public reads without TLS.

## The table

Times are in ms. Phases count from the block's close, as **half of the validators / 90% / the last**, each the median over the blocks. The main job ran twice, and the others once.

| | Limit | Main job: 40,000 tx/s, run 1 | Run 2 | 40,000 tx/s and 30,000 bids in 1 s | 200,000 tx/s and those bids | 200,000 tx/s |
| --- | --- | --- | --- | --- | --- | --- |
| **A request, typical / slowest 1%** | **414 / 539** | **495 / 631** | **477 / 610** | 528 / 1,548 | 1,685 / 7,105 | 2,166 / 4,364 |
| Times the limit | | 1.19 / 1.17 | 1.15 / 1.13 | 1.3 / 2.9 | 4.1 / 13 | 5.3 / 8.5 |
| Submission to the close, mean | | 152 | 144 | 165 | 891 | 269 |
| Proposal received | 112 / 152 / 152 | 132 / 163 / 174 | 126 / 162 / 177 | 645 / 802 / 833 | 1,525 / 1,648 / 2,533 | 1,288 / 1,528 / 2,541 |
| Executed | The same | 143 / 170 / 208 | 138 / 170 / 202 | 668 / 726 / 862 | 1,587 / 1,747 / 1,791 | 1,395 / 1,675 / 1,859 |
| Prepare vote synced and sent | The same | 145 / 173 / 222 | 142 / 173 / 216 | 670 / 732 / 945 | 1,589 / 1,754 / 1,794 | 1,401 / 1,677 / 1,862 |
| Prepare quorum | 192 / 221 / 221 | 244 / 260 / 273 | 240 / 258 / 263 | 770 / 789 / 991 | 1,726 / 1,833 / 2,107 | 1,748 / 1,834 / 2,350 |
| Commit vote synced and sent | The same | 246 / 262 / 308 | 241 / 260 / 273 | 772 / 798 / 1,033 | 1,730 / 1,789 / 2,128 | 1,759 / 1,839 / 2,354 |
| Committed | 282 / 310 / 310 | 347 / 377 / 383 | 325 / 353 / 364 | 861 / 905 / 1,113 | 1,838 / 2,030 / 2,651 | 1,901 / 2,191 / 8,796 |
| The long tail, from 90% to the last | 0 | 6 | 11 | 208 | 621 | 6,605 |
| *A block at the first 90%, mean:* | | | | | | |
| Waiting for time votes, the leader and its proposal | | 128 | 125 | 607 | 1,472 | 1,486 |
| Waiting for batches and signature checks, and executing | | 7 | 7 | 37 | 88 | 112 |
| On disk, two syncs | | 6 | 5 | 8 | 6 | 5 |
| Waiting for prepare and commit votes | | 195 | 187 | 221 | 264 | 351 |
| *The mean machine's CPU time, %:* | | | | | | |
| Computing (user) | | 15 | 15 | 32 | 45 | 47 |
| Kernel, which includes sending and the tunnel's system calls | | 20 | 20 | 33 | 36 | 33 |
| Waiting for the disk | | 0.3 | 0.3 | 0.2 | 0.1 | 0.2 |
| Idle | | 54 | 56 | 26 | 10 | 13 |
| Withheld by the host | | 11 | 9 | 10 | 9 | 8 |
| Sent, MB/s, mean / busiest | | 12 / 14 | 12 / 14 | 46 / 80 | 69 / 120 | 64 / 90 |
| Packets dropped at the interface, % | | 0 | 0 | 4 | 4 | 2 |
| Timely bids missed; of those, accepted in time | 0 | | | **30; 9** | **199; 51** | |

The scenarios are `reference`, `cutoff-peak` without its segments above 40,000 tx/s, `cutoff-peak` and `high-load` in `scenarios/machines/`. Every transaction was certified, and only the missed bids broke a guarantee.
For the two peaks, the phases and the CPU time cover the second before the cutoff and the one after it. A validator that lags can skip a phase, so a later row can have a smaller figure.

## How it was counted

- **The limit** is propagation alone, with no CPU, disk or queue. The request's is from [the target](main-job-and-target.md). A phase's follows from the round trips: the 43rd time vote reaches the leader, the proposal reaches the validator, and then the 43rd vote of each of two rounds does.
  The leader was in us-west. The last column changed to one in ap-northeast, whose limit is 146 / 202 for the proposal, 278 / 302 for the commit and 412 / 512 for a request. Bandwidth does not bind the main job: each validator receives 10 MB/s.
- **Phases** are from the validators' observation logs, by a script that is not kept. The report's `stage_` fields have their means.
- **CPU time and packets** are from `/proc/stat` and `/proc/net/dev`, sampled every 250 ms.

## Why the last were last

| Case | Cause | Evidence |
| --- | --- | --- |
| Main job | Distance | A validator in sa-east, the farthest from the quorum, committed last in 53 and 59 of 80 blocks |
| Main job, execution and syncs | A few slower machines | One validator was the last to send its commit vote in 43 of 80 blocks of run 1. A quorum does not wait for it |
| 200,000 tx/s | Hosts that withhold CPU time from a full machine | Two validators were last in 76 of 80 blocks. They lost 39 and 40% of their CPU time, and fell 7 and 9 s behind |
| The peaks | The same, and the leader | Three of the four slowest at 40,000 tx/s lost 27 to 37%. The fourth was the leader, which lost 3% |

## What follows

- **The main job waits for the network.** It is within 1.2 times the limit, and 96% of a block's time is spent in three message stages. They take 30 to 50 ms longer than propagation, spread over four hops. More would need fewer rounds, which [buy the guarantees](main-job-and-target.md#the-target).
- **At 200,000 tx/s the machines are busy.** Verification runs on 0.9 cores and waits for 1.7 more, and the kernel and tunnel take 1.3. Each validator needs less to do: it verifies every signature, and sends every batch to 63 peers.
- **A peak of bids is the hard case, even at the brief's load.** 30,000 bids nearly quadruple the bytes sent, the interfaces drop packets while a quarter of the CPU time is idle, and proposals arrive 500 ms late. Whether the leader then waits for votes, for batches or for its own thread was not measured.
  That loses bids, so it is [a bug](bug-bid-peak-late.md).

## After the changes to the sending of bids

Commit 7d4c65ea repeats bids by reference and paces them over all links. It ran in turns with 59fb5c7d on two further clusters, whose hosts withheld 12 to 16% of the CPU time, and 40 to 60% from the worst machines.
Each entry is one run. Two later corrections of that commit, a0e3fbc7 and 4e60f846, have not run on machines.

| Cores, transfers per second | Commit | Timely bids missed; of those, accepted in time | Bids' p99, ms | Sent, MB/s | Packets dropped, % | Idle, % |
| --- | --- | --- | --- | --- | --- | --- |
| 4, 40,000 | Before | 818; 240 | 2,738 | 44 | 8.8 | 17 |
| | After | 739; 218 | 2,481 | 37 | 3.7 | 17 |
| | After | 440; 145 | 3,161 | 38 | 2.8 | 17 |
| 8, 40,000 | Before | 1; 1 | 1,276 | 46 | 3.8 | 51 |
| | After | 0; 0 | 1,968 | 38 | 1.0 | 52 |
| | After | 40; 8 | 1,014 | 39 | 0.9 | 49 |
| 8, 200,000 | Before | 79; 24 | 2,650 | 88 | 4.3 | 36 |
| | After | 156; 27 | 4,421 | 79 | 1.8 | 35 |

**The interfaces drop less than half as much, but these runs show no gain in missed bids.** The same old commit missed 30 on the first cluster and 818 on the second, so the hosts matter more than the change.

- With four cores, 5 to 7% of the CPU time was idle 400 ms before the cutoff. Those machines could not carry the peak.
- With eight, a third was idle, and bids were still late. The slowest owner after the change had lost 43% of its CPU time to its host, and its batches took 727 ms to reach a quorum, against 175 to 283 ms for the other busy owners. Before the change, five of eight took about 500 ms or more.
- In the last 400 ms at 200,000 tx/s, the protocol thread of 45 to 55 validators stalled in each 100 ms, against 25 to 29 before. The four-core runs show the same rise. It may be the change's own work, or more batches that arrive in time; it was not profiled.

What stands in the way is the time of that one thread in the last half second, and hosts that stop a machine for longer than the safe lead has to spare. The next measurement is a profile of that thread, on dedicated cores.
