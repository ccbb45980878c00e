# Throughput on separate machines

## The questions

At 200,000 tx/s a validator needs about two cores, so a 32-core host carries at most 16 of them, and only 7 were ever shown to hold that rate. Release 0.4.0 failed at
it on 64 machines with half of their cores idle. Three questions remain that one host cannot answer:

1. With 63 peers, 1,500-byte packets and a disk per validator, which thread or sync stops a four-core validator at 200,000 tx/s?
2. Do those machines carry the full `cutoff-peak`, at the default capacity?
3. At 40,000 tx/s, which stage holds the 12% over the network's floor?

Sixteen machines would answer the second. The first and third depend on the number of peers, so the cluster has 64 validators and one client machine per region.

## The first cluster

Commit 44eabba4, AMD EPYC with IFMA, one run per row. The hosts withheld 0.3 to 0.6 cores from the average validator and up to 1.8 from a client machine, and the tunnel that
adds the delay took 0.7 at 200,000 tx/s. So a validator had under three cores. The cluster was held for 14 minutes (69 core-hours), the last 4 of them idle, and then given back.

| Scenario | p50 / p99, ms | Cores | Of them network, protocol, verification | Notes |
| --- | --- | --- | --- | --- |
| `reference` | 497 / 638 | 0.70 | 0.24, 0.18, 0.17 | As 0.4.0. Leader influence 16 ms; the machines' clocks were 17 ms apart |
| `triple-load` | 549 / 833 | 1.29 | 0.36, 0.25, 0.49 | |
| `high-load`, 45 s across a snapshot | 688 / 3,267 | 1.95 | 0.48, 0.37, 0.81 | No view change, 1.44 GB. 0.4.0 had view changes and a p99 of 6 to 10 s |
| `cutoff-peak` | 2,259 / 7,433 | 1.68 | 0.45, 0.39, 0.58 | **8 timely bids missed**, bids' p99 3,294 |
| `cutoff-peak` | 1,955 / 7,040 | 1.68 | | **24 missed**, bids' p99 3,640 |

- The machines are out of CPU at 200,000 tx/s: 7% idle in a profile, and verification waited 1.4 cores for a processor. The "idle half" of 0.4.0's runs was the tunnel, the kernel and the host.
- **The peak, which passes in the simulator and on 16 processes, fails here.** Each client machine resent about 100,000 transactions.
- The load generator was 420 to 630 ms late at p99, because it seals at the send time. So only 21,000 and 23,000 of the 30,000 bids were valid, and the run understates the peak.

## The second cluster

**The question.** All missed bids had entered at the gateways' validators, whose interfaces dropped 14 to 21% of their packets in the cutoff's second. They sent each bid to 63 peers, at 130 to 150 MB/s.
Do the pacing of bids and the refusal of transfers before a cutoff end those misses? One host has no such interface, and 16 validators send a quarter of those bytes, so it takes 64 machines again.

Commit 20652c80, one run per row. The cluster was held for 8 minutes (40 core-hours), and then given back. Its machines were worse than the first: verification took 57% more CPU time
at the same load, the hosts withheld up to 0.8 cores, and the system clocks were up to 130 ms apart (one validator stepped by 94 ms, the others by at most 28).

| Scenario | p50 / p99, ms | Bids' p99 | Timely bids missed; of those, accepted | Valid bids | View changes |
| --- | --- | --- | --- | --- | --- |
| `reference` | 544 / 736 | | | | 0 |
| `cutoff-peak` | 8,640 / 16,671 | 8,606 | **1,333; 253** | 29,333 | 2 |
| `cutoff-peak` | 6,682 / 18,051 | 8,740 | **836; 242** | 28,340 | 1 |
| `cutoff-peak` with transfers at 120,000 tx/s | 762 / 5,047 | 3,350 | **1,537; 312** | 29,456 | 0 |

**The answer is no.** The two clusters cannot be compared, because the generator now sends nearly all bids in time and the machines differ. We should have run the old validator beside the new one.
The checker reads each machine's own clock, so some of the "timely" bids may not have been. The ledger's count of valid bids does not depend on that, and it is short too.

- Bids waited about 130 ms between reaching a validator and being accepted, and 1,600 to 2,800 were refused. The `clients` and `admission` threads used 5% of a core each, and waited 20% of the time for one.
- With 120,000 tx/s the loss is as large, although the first cluster carried that rate without bids. So the bids' own cost is the first suspect: three copies of each, their repetition in bid slots, and no relays.
- For the next cluster: step every machine's clock to one reference first, and alternate the builds.
