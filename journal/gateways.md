# Gateways

Every reader loaded the validators: a balance needed signatures from more than `f` stake, and one validator answered 12,800 to 15,600 reads/s.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Registration | The role `auditor`; the archives' list; the configuration | The configuration. A client that knows one gateway cannot prove ledger state, so with the other two it could not authenticate the gateway's key. Configuration proofs verify themselves. They cost 34 bytes per gateway |
| The client | A second client; gateways on the validators' links | The links, with any one gateway as a witness. Failover, hedging and streams stay one implementation |
| The server | One server with shared state; a copy per thread | A copy per thread, behind `SO_REUSEPORT`. The server's state needs no locks, and a proxy's single address does not serialize the threads. Limits per address and on memory multiply by the thread count |
| The source of blocks | The archive's random source, with timeouts of 10 and 30 s; hedging | Hedging 750 ms after the last close. Both share `block_download.rs` |
| Certificates of submissions | Relayed; from the gateway's own blocks | Its own blocks, so that a read after a certificate reflects it. They arrive 1.8 to 2.4 ms later |
| History | Relaying queries; holding what validators hold | Holding it. After a snapshot, a gateway also downloads the blocks that its sources retain, and it prunes only what archives have confirmed |

The plan took all state as the gateway's claim. Two claims would do more harm than a wrong balance:

- With a false sealing key, the gateway could read the bids. The creation event would prove the key, but the state does not name its block, and that can be pruned. So the gateway relays the validators' signatures, which it fetches once per auction and configuration.
- A false `Expired` makes a client pay twice. The client scans the blocks, as it does at an archive.

A gateway that lies about its height also lies about the time. So the client compares a certified block's time with its own clock, which must be less than 10 s ahead.
Validators penalize a connection for invalid signatures and unknown senders, so the gateway refuses those itself. Otherwise anyone could pause its connections.

## Measurements

```sh
cargo build --release -p dalton --bin dalton --example measure_gateways
taskset -c 7-11 target/release/examples/measure_gateways target/release/dalton --validator-cores 4-6 \
    --gateway-cores 0-3 --account-count 18000 reads http-reads bids streams
```

Twelve cores of a shared AMD EPYC host, on loopback: four for gateways, three for four validators, and five for the clients. Reads are private, with 256 keys per node. The binary port has TLS, and HTTP has none.
Every balance is checked. Each measurement lasts 2 to 4 s, with 2,000 transfers/s sent to the validators unless stated. Twenty accounts receive a fifth of the streamed entries. The three runs alternated all variants.

| Measurement | Target | Runs |
| --- | --- | --- |
| Reads/s, four cores | 50,000 | 80,264; 64,792; 69,008 |
| The same over HTTP | 50,000 | 53,776; **42,812; 40,692** |
| Reads/s, one gateway of one core | | 18,769; 13,748; 18,079 |
| Four such gateways | Four times | 68,993; 59,534; 65,694, which is 3.7, 4.3 and 3.6 times |
| 18,000 streams, p99 from the first validator's commit | 50 ms | 11.7; 6.6; 7.9 ms |
| The same at 20,000 entries/s | 50 ms | **64; 79; 62 ms**, with a median of 25 to 26 ms |
| Added to a bid's acknowledgement by a validator, median | 2 ms | 0.49; 0.76; 0.73 ms. The p99 rises by 0.8, 0.6 and 1.2 ms |
| Validators' p99, no gateway | | 159; 160; 159 ms |
| With one saturated gateway of four cores | Unchanged | 159; 161; 159 ms |
| With four saturated gateways of one core | Unchanged | **177; 168; 182 ms** |

25,000 streams were not measured: the host's hard limit is 20,000 open files per process. Four gateways of four cores did not fit the twelve cores.
The cause of the last row is unknown. Its 1,024 connections open on the cores that also time the transfers, so the clients may cause it.

| Change, alone | Without | With |
| --- | --- | --- |
| Four server threads: streams' p99 at 20,000 entries/s | 99; 97; 97 ms | 64; 79; 62 ms |
| Four server threads: reads/s (the single thread ran beside 20,000 transfers/s) | 14,394; 18,080; 15,052 | As above |
| An HTTP connection verifies its token once: reads/s (1,100 accounts without, and 18,000 with) | 21,233; 22,429; 25,669 | 53,776; 42,812; 40,692 |
| The validator's memory reserve: streams' p99 at 20,000 entries/s | 58; 50; 73 ms | 64; 79; 62 ms |

The reserve was a wrong guess, from a profile that had caught the handshakes instead of the entries. The commit "Remove the gateway's memory reserve" removes it; the first table was measured with it.
Pipelining eight reads gains nothing: 77,863 against 77,346 reads/s in one run.

## Remaining distance

A read takes 50 to 62 us of a core, of which only the signature, a read and a write are necessary. No profile has divided that.
A block with 3,000 entries needs about 2,300 TLS writes. At an estimated 15 us each, four cores need 9 ms, against the measured median of 25 ms, which includes the clients' own reads.

Not measured: 64 validators, real delays, one member's flood beside another's bids, and the lag in a block that opens bids. A gateway has no decryption workers, so it decrypts during execution.
