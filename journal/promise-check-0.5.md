# The promises of release 0.5.0, checked independently

A model tester that wrote none of the protocol changes ran these. The host had a load average of 50 to 250 on 32 cores, so only run 6 had cores of its own.

| Run | Build | Cluster and faults | Result |
| --- | --- | --- | --- |
| 1 | e5de5ddf | `promise-check`, 7 validators | 38 verdicts pass, and 5 timing verdicts warn |
| 2 | e5de5ddf | The same with 5, 2% loss and 40 ms of delay | 37 pass and 5 warn. `loan_events` failed through a mistake of the model, for a loan that starts after its maturity. bfba0145 had corrected it |
| 3 | e5de5ddf | The same with 6, after 30 s on 0.4.0, upgraded with auctions and loans open | 38 pass and 5 warn. The validators' logs show a commit 1.1 s after the upgrade |
| 4 | d66a6b80 | As run 2 with 6 validators, on tmpfs | All 43 pass. The longest recovery is 1.8 s |
| 5 | d66a6b80 | `dalton-bench run`, 7 validators, one serving corrupt blocks, peaks of 25,000 tx/s. Around seven sealed cutoffs: a paused and a killed leader, a partition, an empty and an old disk, a crash of all | Only `timely_inclusion` fails, 90 times. The ten listed bids were accepted after the safe lead. No bid accepted by it is late |
| 6 | 94cdfc0d | The same with peaks of 12,000 tx/s, on 6 cores, in the development profile | Passes. 358,142 certified, none uncertified, recovery in 0.7 s |
| 7 | 94cdfc0d | A 0.4.0 chain that refused 34,563 transactions at a set capacity, and one below the default capacity | Both replay. A validator on an empty disk fetches and executes them, and rejoins |
| 8 | 94cdfc0d | As run 3 with 5 validators and 20 s on 0.4.0, on tmpfs | All 43 pass |

## Verdicts

| Promise | Verdict |
| --- | --- |
| A certified transaction never disappears, moves or doubles, and each has a final outcome | Kept |
| All report one order and one time, which increases and is the signed median | Kept |
| Block time is in the honest range and within 50 ms, and is never backdated | Kept |
| Nothing commits without a quorum | Kept |
| Commits resume within 2 s | Kept in runs 4 to 6 and 8. Runs 1 to 3 report 3.4 to 14 s, with their proxy and recorder starved too. Known issues remain |
| `median_accuracy` | Kept in runs 5 and 6. A known issue remains |
| A confirmed validator's timely bids count, and no late bid does | Kept |
| A bid sent by the safe lead counts, or the result shows why not | **Broken**, and partly fixed: see below |
| Transfers do not displace bids | **Broken** by the separate bid debt: see below |
| Awards, loans, interest and money equal the model's, every auction opens and ends, and no key is released early | Kept |
| A validator on an empty or old disk catches up before it answers or votes, also beside a corrupt source | Kept |
| Pruning is safe, and archives are complete | Kept |
| No honest validator is penalized | Kept |
| Data of 0.4.0 replays, and its open auctions finish | Kept |
| `overloaded_validators` shows refusals over HTTP | Kept, in `auction show`, its JSON, `verify`, `auction audit`, three HTTP routes and Python |

## Findings

**A delayed bid left no trace.** Of 18,000 bids posted to one validator 350 ms before a cutoff, 17,672 were late. None was refused, so the close was `complete` with no overloaded validator.
The inbox now tracks waiting bids, and a wait of 40 ms at the last timely moment sets the flag. Afterwards, one body of 9,000 bids set it. Two such bodies did not, although 10,002 bids were late:
they probably waited ahead of the server's decoding. That remainder is a documented limit without a test.

**Transfers slow the repayment of bids.** With transfers at the capacity and cutoffs 0.7 s apart, 188 to 306 timely bids are refused in each of 8 seeds. Release 0.4.0 and d66a6b80 refuse none in 4 seeds.
A high debt [now gets the whole refill](peak-capacity.md), which ends that. The test is `transfers-slow-repayment-of-bids.toml`.

**No simulation overlapped an execution job with another event,** because jobs took no time. With jobs of up to 100 ms, 200 chaos seeds had no panic and no safety violation. Three missed a timing guarantee.

**`S - 2f` votes.** `timely_inclusion` assumes at most `f` Byzantine and `f` late stake, so it is unchanged. The sufficient condition in `cutoffs.md` is narrower: three, four and four punctual voters
of 5, 6 and 8 validators, instead of two, two and three.

**The proposal deadline** caused no view change in 12 simulated seeds of four outages each, with 8 validators and 2% loss.

## Review of changed checks

| Change | Verdict |
| --- | --- |
| `rejoin_max_ms` keeps the first start's epoch | Less strict: a second rollback kept it too. Each damaged start now resets it |
| The wait for a sealing key counts only connected time | More lenient only by the time without a quorum, in which no key can be generated. Accepted |
| Lowering the 7,200 tx/s of `overload-network.toml` | Rejected. The ceiling of 7,118 needs an MTU of 1,500. The file is for `run`, where packets have up to 16,000 bytes |
| `bids-exceed-links.toml` lost a mark | 3 of 19 seeds have an unconfirmed validator. It has a test over seeds now |
| `restart-before-pinned-block-commits.toml` lost its mark | 2 of 24 seeds fail, and 8 on e5de5ddf. It has a test over seeds now |
| `catch-up-spare-bandwidth-4-mbit.toml` lost a mark | Its test over seeds remains. All of 11 seeds pause for 1.4 to 2.4 s, and none fails `bounded_influence` |
| The disk stall lost its known issue | With a bid, 4 of 4 seeds take 4.8 to 5.2 s. It has a row and a scenario again |

The slow recovery after several outages with liars has no test that is expected to fail: it is too rare for a rate.

## Not checked

Power loss, 64 validators, 40,000 tx/s, drift over hours, `bounded_influence` under attack on processes, private reads and TLS, the web page,
validator set changes on processes, and SIGTERM during a long execution. The HTTP runs do not separate a queue eviction from a refusal for the capacity.
