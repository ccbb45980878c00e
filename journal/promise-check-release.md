# The release candidate of 0.5.0, checked independently

A model tester that wrote none of the code ran the release build of 44f31c11 on real processes, most with their data in memory. The host's load average was 12 to 142 on 32 cores,
so timing is only reported. The scripts of runs 2 to 5 and 7 were not kept. No finding was fixed or rechecked here.

| Run | Cluster and faults | Record |
| --- | --- | --- |
| 1 | `promise-check --report-timing-only`, 7 validators, every fault. Seed 101; 102 with 2% loss, 40 ms of delay and an MTU of 1,500; 103 with `--rate 150` | Of 50 verdicts, 44, 48 and 48 pass. **Three fail with seed 101**, and the others warn about timing |
| 2 | Three runs of 4 validators and 2 gateways, one across regions with archives. 38 kills, pauses and empty disks, and two scheduled upgrades. The clients know only gateways | 12,409 committed and 82 expired transfers, 3,720 resubmissions, 1,418 bids, 18,592 balance reads, and 27 streams with 67,833 lines. Outcomes, final balances and streams equal the validators' |
| 3 | 7 validators and 2 gateways, local and across regions. 72 auctions with cutoffs 300 ms apart, 10 of them postponed. The entry validator or the leader is killed, paused or restarted before the cutoff | 8,427 bids, amendments and withdrawals sent 1,300 to 250 ms before a cutoff. **Three are late.** Every book equals its certificates, and every audit verifies |
| 4 | `dalton-bench run`, 7 validators, 36 such auctions, peaks of 5,000 tx/s. A killed and a paused leader, a partition, an empty and an old disk | Passes. 216,757 certified, no missed bid, and a longest pause of 727 ms. `refused_timely_bid_count` is 35 |
| 5 | 4 validators. A book of 20,000 bids; 48 auctions at one cutoff, with and without a kill; 12 books of 1,200 bids while all are killed twice | 48,800 bids count, and the 109 stop-out rates and totals equal a model's. Each audit verifies, with the same book after a restart of all with one empty disk. Results take 0.5 to 1.2 s, or up to 5.9 s if all are killed |
| 6 | `scenarios/upgrade.toml`, 40,000 tx/s | Passes. 2,284,102 certified, and a pause of 1,685 ms. **p99 is 8.7 s, and `final_latency_p99_ms` is 8,007**, with 145 stalls of the host |
| 7 | The commands of `docs/python.md` with the wheel in a new virtual environment, and the runbook's four organizations with a private gateway | Both work, with one false warning |

## Verdicts

| Promise | Source | Verdict |
| --- | --- | --- |
| A certified transaction never disappears, moves or doubles | Brief | Kept |
| One order and one increasing time, in the honest range and within 50 ms | Brief | Kept |
| Nothing commits without a quorum | Brief | Kept in run 1 |
| Commits resume within 2 s | Brief | Kept after 48 of run 1's 51 faults. **The restart after 150 s takes 2,141, 2,410 and 2,241 ms**, with the processes' start |
| No late bid counts, and interest is exact | Brief | Kept |
| `median_accuracy`, `no_backdating`, `no_false_penalty` | Guarantees | Kept |
| `timely_inclusion`, `confirmed_inclusion` | Guarantees | Kept in runs 1, 4 and 6. Undecided for three transactions of run 3 |
| `bounded_influence`, `fair_capacity`, `bid_secrecy` | Guarantees | Kept, but no validator was Byzantine |
| Books and awards follow the rules, auctions open and end, no key is early, money is conserved, defaults are exact | Guarantees | Kept, apart from the model's error below |
| Pruning is safe, and archives are complete | Guarantees | Kept in run 1 |
| An upgrade loses nothing | Runbook | Kept in runs 2 and 6 |
| A gateway's outcomes and expiries are true, and its streams have no gap or repeat | Gateways | Kept |
| Its state is labelled, and at most 10 s old | Gateways | Kept. The oldest balance was 2.7 s behind, and none lacked the client's own certified transfer |
| Only an account's keys and auditors read its data | Privacy | Kept in run 1. Run 7's gateway denies another's balance, stream, settlement and audit |

## Findings

- **`promise-check` expects a wrong close status.** With seed 101, three auctions are `partial` with validators 1 and 5 unconfirmed. The model expects the same unconfirmed validators, which it accumulates over an auction's cutoffs,
  but the status `complete`, which it takes from the last certificate alone. By `docs/cutoffs.md` the ledger is right. This fails `close_status`, `auction_lifecycle` and `signed_state`.
- **`node doctor` calls a healthy validator's state `unreachable: the reply is not a status`** with the runbook's configuration. Without `[tls]` it queries over plain TCP, on which a private port serves only configuration proofs.
- **Three transactions sent 403 ms before a cutoff were late with no injected fault,** in the first round across regions, 10 s after the start. The close is `partial` with one unconfirmed validator and none overloaded,
  and the close 300 ms earlier lists three as overloaded. Acceptances were not recorded, and the cause is not traced.
- With seed 101, a close 2.6 s after the chain recovery is `missed`. It is not traced.
- A release submitted within 2 s of `node stage` got `release_not_staged` twice. It commits after a wait of 12 s.

## Not checked

Later commits, Byzantine validators or gateways, 64 validators, the full peak, power loss, drift over hours, data of 0.4.0, a gateway whose sources have pruned, TLS certificates,
the web page, systemd, the Debian package and `cargo install`. The tester had read the Python client's source before run 7.
