# CPU time with QUIC and chunks

## Roofline

One of 64 validators at 40,000 tx/s, with IFMA and an MTU of 1,500. The floors are sums of micro-benchmarks and estimates. The measured column is from four-core machines.

| Work | Per second | Floor each | Floor, cores | Measured |
| --- | --- | --- | --- | --- |
| Transaction: signature, decoding and its hash | 40,000 | 4 µs | 0.16 | Verification 0.20 |
| Transaction: execution, Merkle tree, batch hash | 40,000 | 0.7 µs | 0.03 | Protocol 0.22, with the next two rows |
| Signatures of batch ids and votes, in groups | 2,600 | 12 µs | 0.03 | |
| Chunk: storing and assembling it | 9,000 | 1 µs | 0.01 | |
| Packet: system call, AES-GCM and QUIC | 21,000 | 4 µs | 0.08 | Network 0.26 |
| Own clients, admission and disk | 625 | 50 µs | 0.03 | 0.09 |
| Total | | | 0.34 | 0.78 |

**The target of 0.5 cores is missed,** and 0.2.0 took 0.52 there. Verification is near its floor. The network and protocol threads have flat profiles: after context
switches and signatures, no symbol has much over 1%. I suspect cold caches after each wake-up, but these machines have no hardware counters.

## Changes

Three runs each on an idle Zen 3 host without IFMA, unless a row says otherwise.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Batch ids verified in groups of up to 64 or 30 ms | Protocol thread, 40 validators at 4,000 tx/s | 0.117, 0.112, 0.112 | 0.096, 0.096, 0.088 |
| Chunks wake that thread at most every 2 ms | The same | 0.096, 0.096, 0.088 | 0.096, 0.092, 0.085 |
| | Its context switches per second | 1,030, 1,029, 1,075 | 958, 931, 959 |
| Verification starts by the machine's measured speed | A block's wait, ms, 16 validators at 40,000 tx/s | 9.9, 18.4, 18.7 | 5.4, 4.9, 4.5 |
| A prepare vote reuses the data sync that began with the proposal | Execution and sync, ms, the same, not alternately | 7.0, 7.0, 6.8 | 6.0, 5.6, 6.3 |
| `SCHED_FIFO` for the threads that carry votes | p50 / p99, ms, 64 machines, one run, client thread included | 502 / 640 | 483 / 607 |
| Decoding on the verification workers; a proposal's ids encoded once; admission every 16 ms instead of 40 | | Not measured alone | |

The 2 ms deferral is within the noise at that low load, and was not measured at the full one. Votes were already verified in one group per quorum.
The client thread is not real-time in the product, because anyone can keep it busy.

## What grouping the ids broke

A batch that waits for its group keeps its arrival time, so I assumed that nothing else could notice. Three things did:

1. The dictionary codec looked up ids before the replica accepted the group, so proposals waited for ids that had arrived.
2. Accepting the group at a proposal stored the next block's batches just after the data sync had started. The vote then waited for a second sync.
3. The recorder dated a batch by the event that stored it, and the checker reported backdating. It now dates the chunks itself, and does not trust the validator's note.

## 64 validators on one host

Before QUIC, `reference.toml` had fallen from 35,000-40,000 to 28,000-32,000 tx/s. With 16 validators the two builds were equal, at 0.44 and 0.45 cores. The visible difference in a profile
of 64 was the single verification of each batch id, which grows with the square of the count. That run was on a busy host, so this cause is likely and not proven.

QUIC and chunks then raised the fixed cost: with 40 validators at 4,000 tx/s, the network and protocol threads take 0.20 cores against 0.13. On the Zen 3 host, 64 validators with attestations
were offered 10,000 tx/s, and both releases were short of CPU. 0.2.0 committed 9,128, 8,597 and 8,918 tx/s, and this one 10,315, 10,289 and 9,697. One batch end per close saved 0.01 cores.
AVX2 helps only the later build there, so that does not show equality with IFMA.

## Overload

8 validators without IFMA, offered the load for 12 s. No run changed the view.

| CPUs for all | Offered, tx/s | Committed, tx/s | The same with a retained capacity estimate | CPU in use |
| --- | --- | --- | --- | --- |
| 2 | 25,000 | 8,800, 8,943, 9,508 | 9,034, 9,318, 8,300 | 96% |
| 2 | 100,000 | 7,481, 8,073, 8,003 | 7,322, 8,129, 7,526 | 96% |
| 8 | 50,000 | 43,220, 43,919, 45,420 | | 85% |
| 8 | 95,000 | 39,217, 38,616, 41,675 | | 84% |

**Twice the ceiling gives 88 to 92%, not 95%.** In those runs p99 was at most 554 ms from 2 s afterwards. A refusal takes about 4.5 µs, which explains 3 of the 10 points with 8 validators, and less with more.

The variant kept the highest commit rate while the backlog was short. It gained nothing in the first two rows, and "Remove the retained capacity estimate" removed it. Those rows had no idle time to win.
The last two have, and it was not tried there.

## Memory

The default reserve of 320 MiB gives about 555 MB. With 256 MiB it was 490 to 516 MB on machines, but a leader then spent 0.6 s on page faults in a burst before a cutoff. Timely bids matter more, so the default is
320 again, and **the target of 512 MB is missed**.

`memory.toml` ran twice with 256 MiB, on a host with a load average of up to 270.

| Run | Peak, MB | Growth in the second half, MB | Stalls | Uncertified | Auctions settled |
| --- | --- | --- | --- | --- | --- |
| 1 | 504 | 35, nearly all in one step | 4,344 | 1.4% | 29 of 30 |
| 2 | 505 | 3 | 10,905 | 15.5% | 25 of 30 |

Both runs failed their expectations, and reported `timely_inclusion` violations: 3,200 and 17,067. The bids of auctions whose creation failed under starvation account for 3,200 and at most 16,000. The remaining
1,067 or more were not traced. The scenario has not run on an idle host, or with the default reserve.
