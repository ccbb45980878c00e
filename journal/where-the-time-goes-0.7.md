# Where the time goes in 0.7.0

## Questions that need separate machines

One host cannot run 64 validators in a peak without starving them, so only separate machines show these:

1. What do the first changes to the protocol thread gain in the worst second, with large and with ordinary packets?
2. Why do half-idle machines refuse timely bids?
3. What fills the protocol thread after those changes?
4. Do those gains hold in three alternating runs, with private reads, once reads have left the protocol thread?
5. What do ladders cost in the peak, and how soon are their results certified?
6. What does a data plane on its own thread gain?

## Method

Each of the 64 validators had an eight-core virtual machine (Zen 4, with IFMA), and each region one more for its clients. A tunnel on each machine added the reference delays.
The load is 40,000 tx/s and 30,000 single bids in the last second, half of them from six clients. The new builds ran with private reads and TLS, and 0.6.0 with public reads and no TLS, because its generator has none.

**Both new builds still verified ids in groups,** which dd4dc39b has reverted. The first also had the 25 ms flush, and the second the read service and the outage rule.
The hosts were shared. Around the cutoff they withheld 0.5 to 0.6 cores from the mean machine in the first series, and 0.8 to 1.5 in the second, where the worst machine lost 4 to 5.

## Requests

The worst second's p99 in ms, with the runs in their order. The builds alternated. Every transaction was certified.

| Series | Load | MTU | 0.6.0 | New | Target |
| --- | --- | --- | --- | --- | --- |
| First | The peak | 8,500 | 741 | 710 | 650 |
| | | 1,500 | 2,097 | 1,065 (profiled); 1,061 | 700 |
| | The peak beside 200,000 tx/s | 8,500 | 1,323 | 1,018 (profiled) | 800 |
| Second, c7c31371 | The peak | 8,500 | 1,056; 943; 898 | 819; 998; 1,264 | 650 |
| | | 1,500 | 4,241; 3,714; 1,613 | 2,566; 1,091; 963 | 700 |
| | 150,000 bids in ladders beside 200,000 tx/s | 8,500 | | 1,879 | 800 |

In the second series at 1,500, 0.6.0 missed 30, 13 and 1 timely bids, and the new build 1, 0 and 0. No other run missed one. The ladders had no refusal, a p99 of 798 ms at the worst client, and results after 4.7 s.

## Phases and machines

These are the first new run of the second series at each MTU, in the second before and after the cutoff. Phases count from the block's time, as half of the validators / 90% / the last, in the median block.
The limit is propagation alone, with the same leader.

| | Limit | MTU 8,500 | MTU 1,500 |
| --- | --- | --- | --- |
| **A request, p50 / p99** | **396 / 530** | **571 / 798** | **1,596 / 2,487** |
| Proposal | 96 / 165 / 165 | 132 / 186 / 329 | 1,124 / 1,218 / 1,385 |
| Executed | 96 / 165 / 165 | 153 / 214 / 301 | 1,155 / 1,246 / 1,312 |
| Prepare quorum | 179 / 208 / 208 | 268 / 318 / 425 | 1,313 / 1,364 / 1,707 |
| Committed | 255 / 301 / 301 | 379 / 413 / 514 | 1,423 / 1,460 / 2,222 |
| Cores: user, kernel, disk, idle, stolen | | 1.8, 1.3, 0.1, 3.9, 0.8 | 1.4, 1.4, 0.1, 3.7, 1.3 |
| Protocol thread, mean / busiest | | 0.36 / 0.49 | 0.43 / 0.85 |
| Network thread, mean / busiest | | 0.33 / 0.45 | 0.45 / 0.62 |
| Verification, mean / busiest | | 0.53 / 1.05 | 0.54 / 0.90 |
| Sent MB/s, mean / busiest | | 33 / 56 | 36 / 56 |
| Cores stolen from the three that were most often last | | 5.0, 4.5, 1.0 | 4.0, 4.7, 3.8 |

## What follows

- **The gain is clear only with small packets.** At 8,500 the difference is within the hosts' noise. The protocol thread takes about a tenth less.
- **Half of each machine is still idle, and the last validators are those whose hosts withheld half of their cores.**
- **At 1,500 the busiest senders bind.** In the first series their interfaces dropped 4,000 of 42,000 packets per second, and a tenth of the validators had a block's batches up to 450 ms after its time, against 90. Threads cannot fix that; fewer bytes can.
- **At 8,500 on quiet hosts the cutoff's block is the slowest.** Its proposal is 60 ms later than the others, because its certificate needs a further round.
- **Every refusal that was counted by cause was the overdraft:** 0 to 447 per run. One validator is sent more single bids than its overdraft holds.
  Runs with none of those still had 1 to 59 timely bids with a refusal, which came after the safe lead, and whose cause is not recorded.
- Question 6 is not answered here.

**A lost attempt.** The script that reduced 0.6.0's logs failed on a new kind of observation, and every machine then waited for its timeouts. That cost ten minutes of 70 machines. `dalton-bench check` now prints the table itself.
