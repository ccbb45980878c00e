# Figures of earlier releases

The manual held these measurements of releases 0.2.0 to 0.4.0, and of early builds of 0.5.0.

## Block time

### At a cutoff

`dalton-bench simulate scenarios/NAME.toml`, with seed 1: 64 validators in six regions, of which 21 [attack](../docs/scenarios.md#byzantine) the cutoffs of
7 sealed auctions and steer the cluster's clock ahead. Probe bids come from every region, 10 ms apart. No bid made after a cutoff
counted, no close was `degraded` or `missed`, and no view changed. Paused and delayed validators made closes `partial`. These scenarios set `verify_all_signatures = false`, unlike a node's default.

| Scenario | Leader | Late honest validators | Safe lead at 40,000 tx/s | Longest commit gap |
| --- | --- | --- | --- | --- |
| `cutoff-attack-honest-leader` | Honest | 0 | 130 ms | 827 ms |
| `cutoff-attack` | Byzantine | 0 | 130 ms | 584 ms |
| `cutoff-attack-paused` | Byzantine | 10 paused | 170 ms | 603 ms |
| `cutoff-attack-delayed` | Byzantine | 10, by 400 ms | 170 ms | 751 ms |
| `cutoff-attack-packet-loss` | Byzantine | 10 that lose 10% | 140 ms | 750 ms |
| `cutoff-attack-untimely` | Byzantine | 21, by 400 ms | 210 ms | 757 ms |

- In `cutoff-attack` the leader's influence on block time was under 1 ms, and the close spread 0.5 ms.
- In `cutoff-attack-paused`, Byzantine and late validators together exceed `f`, so `bounded_influence` [does not apply](../docs/time.md#limits) during a pause.
  The blocks of cutoffs keep the bounds of a timely cluster.
- The first and the last row predate two voting rules: skips, and the abstention of lagging validators. Only the smaller versions of those
  scenarios in `crates/dalton-bench/tests/scenarios/` have been run with them.
- A bid that is sent only to Byzantine validators is not covered. About a tenth of all timely bids in these runs missed for that reason.
- With `dalton-bench run` and 16 processes, 5 of them Byzantine and 5 delayed, the safe lead was 225 ms at light load, with probes 25 ms apart.
  64 processes at 2,000 tx/s on a 32-vCPU host that other work saturated stalled for up to 2.4 s and lost 25 of 699 judged bids.

### Under attack

Whole validators in the simulator: 64 in six regions, of which 21 lie, at light load and with seed 1.
Honest sources are spread over ±20 ms, except under drift. No honest validator was penalized. The
simulator's timers are at most 0.25 ms late, and a real host adds its own lateness to the influence
and the close spread. [Reports](../docs/reports.md) defines the figures.

    dalton-bench simulate scenarios/NAME.toml

| Scenario | Result |
| --- | --- |
| `drift`: ±50 ppm for an hour, two-faced probes | Clock spread 1.3 ms, block interval 150.00 ms |
| `drift` for 15 minutes, with false reports that steer the anchor | Clock spread 3.3 ms |
| `drift-accelerated`: ±250 ppm for 4 minutes | Clock spread 6.0 ms. |
| `lying-clocks`: liars 2 s ahead | Time error 6.8 ms, all 21 penalized within 15 s of load |
| `stall`: no commit for 10 s | No close was skipped, and the backlog drained in 0.72 s |

The same files with `dalton-bench run`: 64 processes at 40,000 tx/s on one 32-vCPU host, which they nearly fill. Beside
other work the host falls behind, the cluster is no longer timely, and the bounds on influence do not hold: with 7 cores of other work it was 49 and 18 ms.

| Scenario | Result |
| --- | --- |
| `lying-clocks` | Time error 7.7 and 8.7 ms, block interval 150.00 ms, all 21 penalized after 9.1 and 8.6 s, no honest validator |
| `leader-crash` | No close skipped, backlog drained within 80 and 360 ms |
| `drift-accelerated`, at 1,000 tx/s | Clock spread 7.1 ms. On separate machines it was 14.8 ms, which includes the drift between their own system clocks. |

The cases in `crates/dalton-bench/tests/scenarios/`, in the simulator with 64 validators:

| Case | Time error | Clock spread |
| --- | --- | --- |
| A restart with the source 1 h, 2 s or 300 ms off, and Byzantine validators that agree | 11.4 ms | 1.1 ms |
| A source steps by 1 ms, 1 s or a day | 9.9 ms | 0.9 ms |
| A monotonic clock stops for 30 ms to a minute | 9.1 ms | 1.2 ms |
| 200 ms of one-way delay, from the start | 9.4 ms | 54 ms |
| The same, added later | 7.4 ms | 13 ms |
| The same between two regions, while sources drift to 19 ms off | 41 ms | 79 ms |
| A leap second on half of the sources | Slews by 2 ms per second | 1.9 ms |
| No commit for 2 minutes at ±50 ppm | 2.6 ms | 13 ms |
| No commit for an hour at ±50 ppm | 56 ms, with sources 200 ms off | 304 ms during the outage |
| Cold start with sources over ±20 ms | 7.6 ms | 19 ms |
| Cold start with sources over ±300 ms | 157 ms | 1.7 ms |

A sweep draws 4 to 16 validators, sources within 20 ms, drift up to 100 ppm, asymmetry up to 300 ms,
an outage and a Byzantine strategy. In 1,000 seeds no block violated `time_accuracy`, no honest
validator was penalized, and no honest time vote was over 45.5 ms off.

    cargo test --release -p dalton-bench --test clock_sweep -- --ignored --nocapture

### The clock alone

The production clock and ledger code in a virtual network without consensus: 64 validators in six
regions with round trips up to 325 ms and asymmetry up to 4 ms, of which 21 lie. Each row is the
worst of three seeds over one hour, after the first minute. *Spread* is between honest corrected
clocks, and *error* is the worst of them against the reference. No honest validator was penalized.

    cargo test --release -p dalton-clock --test mesh -- --ignored --nocapture

| Sources start within | Drift up to | Extra one-way delay | Liars | Spread | Error |
| --- | --- | --- | --- | --- | --- |
| 1 ms | 0 | 0 | 2 s ahead | 1.0 ms | 1.9 ms |
| 20 ms | 0 | 0 | 2 s ahead | 1.0 ms | 11.5 ms |
| 20 ms | 0 | 0 | two-faced | 5.9 ms | 12.6 ms |
| 1 ms | 50 ppm | 0 | 2 s ahead | 1.7 ms | 94 ms, with sources up to 180 ms off |
| 1 ms | 50 ppm | 0 | two-faced | 21.4 ms | 94 ms |
| 20 ms | 50 ppm | 0 | two-faced | 78 ms | 92 ms |
| 20 ms | 0 | 200 ms | 2 s ahead | 76 ms | 44.4 ms |
| 1 ms | 5 ppm | 50 ms | 2 s ahead | 26.1 ms | 30.3 ms |
| 1 ms | 5 ppm | 200 ms | 2 s ahead | 79 ms | 43.0 ms |

## The time of a sealed bid

```sh
cargo build --release -p dalton && cargo build --release -p dalton-client --example place_bids
cd python && pip install . && python -m tests.bid_latency ../target/release/dalton ../target/release/examples/place_bids
```

This runs 12 validators in the six reference regions on one host, with proxies that delay each client connection and its TCP handshake. The first endpoint is in
us-east. *Frozen* means that its proxy stops just before each call; the validator keeps voting. *Wire* is from the call until the bid leaves for a responsive validator.
Each cell is the median and maximum of 15 bids [without TLS](../docs/privacy.md#tls) in milliseconds, on a shared 32-core AMD EPYC host with a load average of 80 to 150, which lengthens process starts.

| Client | Region | Wire | Certificate | Wire, frozen | Certificate, frozen |
| --- | --- | --- | --- | --- | --- |
| Rust | us-east | 5 (14) | 485 (589) | 4 (12) | 477 (541) |
| Python | us-east | 3 (13) | 435 (515) | 3 (9) | 479 (499) |
| HTTP | us-east | 2 (11) | 438 (519) | 2 (28) | 470 (594) |
| `auction send` | us-east | 48 (133) | 495 (611) | 50 (76) | 552 (603) |
| `auction bid` | us-east | 242 (285) | 727 (794) | 311 (406) | 807 (1,042) |
| Rust | ap-southeast | 3 (6) | 511 (587) | 3 (5) | 541 (591) |
| Python | ap-southeast | 3 (6) | 531 (582) | 3 (4) | 523 (575) |
| HTTP | ap-southeast | 4 (9) | 530 (595) | 2 (7) | 528 (591) |
| `auction send` | ap-southeast | 26 (103) | 554 (696) | 21 (47) | 563 (705) |
| `auction bid` | ap-southeast | 293 (325) | 824 (861) | 285 (352) | 824 (928) |

Rust and Python have read the auction before, and their times include sealing and signing. HTTP posts a sealed bid on a new connection to one validator of its
region that is not frozen, so it has no failover. The commands include starting the process and saving the certificate. The Python rows are from
validators of a development build, on four cores that nothing else used.

## State sync

    cargo run --release -p dalton-bench -- run scenarios/disk-replacement.toml

Five validator processes in emulated regions commit 40,000 tx/s over 1,000,000 accounts, and one returns
with an empty disk after 100 s. The figures are from one run on a 32-core virtual machine with one disk,
whose processors were saturated by other work; the cluster ran at nice -10.

| Step | Result |
| --- | --- |
| Start and offer | 1.1 s |
| Download of the 71 MB snapshot | 2.3 s |
| Writing it, fetching the recent blocks, restoring | 3.0 s |
| Catch-up of 241 blocks, and the rejoin | 4.1 s, or about 350,000 tx/s |
| **From the empty disk to the first vote** | **10.7 s** |
| History repair | 14 MB/s |
| Client p99 in the 20 s after the start | 809 ms, against 702 ms if the validator stays down |
| Longest gap between commits | 485 ms, against 178 ms. A rejoin changes the epoch |

The scenario takes a snapshot every 256 blocks. With the default of 1,024, catch-up covers up to 1,152
blocks, which takes about 22 s at that rate.

## Archive nodes

`scenarios/archive.toml` runs 4 validators at 40,000 tx/s for 30 minutes. Release 0.2.0 ran it once on [separate virtual machines](../docs/scenarios.md#validators-on-other-machines)
in four regions, with directory stores, and all 72 million transactions were read back. `dalton-bench run scenarios/archive-catch-up.toml` ran on one 32-core virtual machine.

| Figure | Value |
| --- | --- |
| A validator's disk, with 150 s retained | At most 1.86 GB, growing by 0.02 MB/s |
| Age of an archive's last block | At most 4.1 s |
| An archive's CPU use | 0.19 cores |
| p99 latency | 737 ms. In alternating runs of 150 s: 757, 740 and 737 ms with archives, 737 and 728 ms without |
| Catching up | 390,000 tx/s on the idle host; 168,000 to 388,000 in seven runs beside other work |

## The archive

    cargo build --release -p dalton -p dalton-archive --bins --example archive_benchmark
    .ci/with-s3 bash    # a temporary SeaweedFS server; or use a directory as the store
    target/release/examples/archive_benchmark /tmp/full "$DALTON_TEST_S3" write full 2
    target/release/examples/archive_benchmark /tmp/full "$DALTON_TEST_S3" lookup
    taskset -c 0-7 target/release/dalton archive verify "$DALTON_TEST_S3" --genesis /tmp/full/genesis.json

The load `full` is 1,600 blocks of 64 validators, each with 6,000 transfers of 250 bytes among 1,000,000 accounts (Zipf 1.0) and random memos.
`idle` has only their clock reports. `sparse` has one block of one transfer per window. The chains are generated, with real signatures and execution.
The store was SeaweedFS 4.18 on the same 32-core virtual machine, which other work kept at a load average of 50 to 140.

| Measure | Result |
| --- | --- |
| Stored bytes per transaction byte, everything but snapshots included | 0.79; 1.064 if nothing compressed |
| An idle day | 4.3 GB and about 4,000 write and list requests |
| Writing, without verification (one run) | 547,000 tx/s |
| Verification on 8 cores (three runs) | 1.11, 1.51 and 1.84 million tx/s; 1.3 to 1.5 µs of CPU per transaction |
| With `--client-signatures` (one run, AVX-512 IFMA) | 1.08 million tx/s; 5.8 µs |
| With `--execute` (one run) | 1.06 million tx/s; 2.5 µs |

Lookup by id with a verified certificate, 1,000 random ids per run. The first run of `full`
followed a request to drop the server's volume files from the page cache.

| Archive | Most reads | p99 of each run | Peak memory of the process |
| --- | --- | --- | --- |
| `full 2` | 5 | 42, 31 ms | 58 MiB |
| `sparse 2` | 2 | 13, 15, 7 ms | 24 MiB |
| `sparse 720`, a day | 3 | 14, 16, 18 ms | 24 MiB |
| `sparse 262800`, a year | 3 | 21, 16, 15 ms | 24 MiB |

## The cost of an archive

One copy at 40,000 tx/s, extrapolated from `full`, at assumed prices of $23 per TB-month and $5 per million writes. Snapshots, reads and transfer are extra.

| | One year | Six years |
| --- | --- | --- |
| Stored | 250 TB; 336 TB if nothing compresses | 1,500 TB; 2,010 TB |
| Objects | 7.8 million | 47 million |
| Storage per month, at the end | $5,750 | $34,500 |
| Storage in total, while it grows | $34,500 | $1.24 million |
| Write requests in total | $42 | $250 |

An idle day adds $0.10 per month, and $0.02 of requests.

## The cost of sealing

The median time in one validator's jobs with 64 shares, on one core of a shared 32-core host, from
`cargo test --release -p dalton-sealing -- --ignored --nocapture measure`:

| Work | No liar | 21 liars | 21 liars, each in another auction |
| --- | --- | --- | --- |
| Key generation | 0.48 s | | |
| One opening key | 9 ms | 91 ms | 56 ms |
| 100 opening keys | 0.77 s | 1 s | 2 s |

A round's work grows with the cube of the shares, and one thread does the rounds of all keys. After an update, new auctions wait until all of them are nearly done:
with 121 shares on four validators that took about a minute with four keys, and 143 s with eight. Equal stakes need the fewest shares.

Of 100 keys, a validator first recovers the dozen that it must submit. In the simulator, with 64 validators on the
reference topology, key generation takes 1.7 s, or 4 s if 21 are silent or lie. The simulator does not charge the times above.

## The cost of TLS

TLS adds one round trip to a new connection, and none to a bid on an open one. These are the medians of three alternating runs of 7 bids from us-east, in milliseconds,
with the setup of [the bid benchmark](#the-time-of-a-sealed-bid): a development build on a shared 32-core host with a load average of 75 to 101. About 35 ms of the difference is the TLS library's first random number in each process.

| Command | To the wire, TLS | Plain | To the certificate, TLS | Plain |
| --- | --- | --- | --- | --- |
| `auction send` | 82 to 111 | 24 to 35 | 522 to 628 | 459 to 491 |
| `auction bid` | 354 to 494 | 263 to 306 | 815 to 1,002 | 710 to 828 |

## Audits

Verification runs on one thread, and most of it is one pairing per bidder. These are three runs each of
`cargo bench -p dalton-audit`, with 64 validators, 4 bids per bidder and 10 bidders per block, on a shared 32-core AMD EPYC host.

| Bidders | Blocks | File | Verification |
| --- | --- | --- | --- |
| 800 | 84 | 3.1 MB | 1.2 s |
| 8,000 | 811 | 30 MB | 9.0 to 10.3 s |

## The command line

The median wall time of five runs of a release build, against five validators and two archives on loopback. The shared 32-core host
had a load average near 90. A submission, and a lookup of an auction or an account, waits for the next 150 ms block.

| Command | Small input | Large input |
| --- | --- | --- |
| `auction bid --sheet` | 1 row: 87 ms, sent after 17 | 100 rows: 443 ms, sent after 37. 1,000 rows are refused in 7 ms |
| `transfer`, `auction credit` | A transfer: 120 ms | 8,000 limits: 232 ms |
| `auction show` | 169 ms | The awards of 100 bids: 209 ms |
| `verify` | An award of 2 bids: 10 ms | Of 100 bids: 25 ms |
| `auction clear` | 10 events: 10 ms | 100,000 events: 396 ms |

## The Rust client

`cargo bench -p dalton-client` measures the client's CPU time from `try_submit` to a verified
certificate, with 64 signers and blocks of 6,000 transactions, signing excluded. These are three
runs on a shared 32-core AMD EPYC host with a load average near 80.

| The client's transactions per block | CPU per transaction |
| --- | --- |
| 6,000 | 7.2 to 8.0 µs |
| 94 | 18 to 21 µs, because fewer transactions share the header's verification |

## The HTTP API

```sh
cargo run --release -p dalton-http --example measure_interfaces -- testnet HOST:PORT
```

This times each request over both ports of a local testnet's validator 0, from the first byte sent to the last received, with
250-byte transfers. The figures are the range of the medians of two or three runs, with 4 validators on a busy, shared 32-core host.

| Request | Binary | HTTP |
| --- | --- | --- |
| Status | 0.06 to 0.12 ms | 0.16 to 0.23 ms |
| 1 transaction, until accepted | 0.4 to 0.6 ms | 0.7 to 0.8 ms |
| 10,000 transactions, until accepted | 86 to 100 ms | 112 to 144 ms |
| 10,000 transactions, until certified | 170 to 189 ms | 239 to 264 ms |
| A block with 10,000 entries | 1.3 to 1.8 ms | 4.4 to 4.9 ms |
| 1,024 transactions with their proofs | 2.2 to 3.2 ms | 6.7 to 7.8 ms |

## Ledger execution

```sh
cargo run --release -p dalton-ledger --example measure_execution
```

The default is 1,000,000 accounts with Zipf skew 1.0, blocks of 6,016 transfers, 3 uncommitted
ancestors and 1.2 million unexpired ids, with the caches evicted before each call. The figures are
from one core of a 32-core AMD EPYC virtual machine that was busy with other work.

| Options | Runs | `execute_block`, ns per transaction | `commit_block`, ns per transaction | Longest commit |
| --- | --- | --- | --- | --- |
| None | 3 | 328 to 439 | 87 to 127 | 7 to 21 ms |
| `--ancestors 64` | 1 | 1,236 | 137 | 20 ms |
| `--bids` | 1 | 1,172 | 432 | 31 ms |
| `--accounts 10000000` | 1 | 660 | 305 | 54 ms |

The median commit takes 0.4 to 0.6 ms by default. The long ones touch memory for the first time, as
the commits after a snapshot do when they copy the balances. `--arrears` puts one account in arrears, which adds one bit test per sender and changed balance.

| Accounts | Load genesis | Snapshot size | Write to memory | Load snapshot |
| --- | --- | --- | --- | --- |
| 1,000,000 | 0.8 to 1.6 s | 71 MB | 0.1 to 0.4 s | 0.2 to 0.6 s |
| 10,000,000 | 12 s | 449 MB | 1.7 s | 3.3 s |

Loading genesis is the exception: it checks every key, on all cores. On one core it takes 5.7 s for 1,000,000 accounts.

An account takes 42 bytes and an unexpired id 24, each plus 11 to 21 bytes of index. That is about
100 MB for the default load.

```sh
cargo run --release -p dalton-ledger --example measure_auctions
```

This gives the CPU time to execute and commit the blocks of an auction with a bidder list and 4 bids per bidder, when the
bid keys are confirmed. The figures are from one run each on the same busy machine.

| Options | Closing block | Opening block, median | Settling block, median and longest | Maturity: blocks, median and longest |
| --- | --- | --- | --- | --- |
| None: 800 bidders | 0.5 ms | The settling block | 10 ms | 4; 0.8 and 2.1 ms |
| `--bidders 8000` | 11 ms | 22 ms | 9 and 33 ms | 39; 1.2 and 5.5 ms |
| `--auctions 100` | 16 ms, the first of 5 | The settling blocks | 42 and 61 ms | 355; 1.6 and 6.9 ms |

A sealed bid takes 1 to 4 µs, and an empty block 3 µs however many loans are open.

With one auctioneer and 4 bids each, the result of up to 2,048 bidders is in the block after the last key, and that of 8,000 at most seven blocks after it.
## The peer network

In virtual time, on a link with a 200 ms round trip and a 1,500-byte MTU:

    cargo test -p dalton-transport --test transport -- --nocapture

| Case | Result |
| --- | --- |
| Votes at 1% and 5% loss | 0.2% and 1.5% are over 11 ms late |
| Chunks that step from 2 to 10 MB/s, at 5% loss or with bursts of loss | None is delayed |
| `Bulk` on 100 Mbit/s at 0%, 1% and 5% loss | 12.0, 11.8 and 9.6 MB/s |
| Catch-up on an uplink that eight links, with round trips of 2 to 282 ms, fill to two thirds | It takes 0.98 of the spare 1.0 MB/s; chunks wait 16 ms, and 40 ms at p99 |
| Those links offered 3.2 times their uplink | After 3 s, 1.9% of the packets are dropped |

The mesh benchmark runs 64 endpoints in one process on loopback. Each sends and receives 9.8 MB/s, as at 40,000 tx/s.

    cargo run --release -p dalton-network --example mesh_benchmark -- emulated 8    # or direct; the chunk interval in ms

With a chunk every 8 ms, an endpoint took 0.16 cores with emulated delays and 0.17 without, in one run each on a 32-core AMD EPYC virtual machine
that had other load. After a partition of 32 from 32, with round trips up to 325 ms, all sessions were back within 213 to 260 ms.
On separate four-core machines with a 1,500-byte MTU, the network thread of release 0.3.0 took 0.30 cores at 40,000 tx/s and 0.18 at 2,000.

## Storage

    cargo run --release -p dalton-storage --example storage_benchmark -- DIRECTORY --block-count 27

Each store writes 10 MB/s, as at 40,000 tx/s. The figures are from a 32-core virtual machine with one virtio
disk and ext4, whose processors were busy with other work. Ranges are over three runs. They exclude the tail
copy, which adds one write and sync to each entry.

| Case | Entry with proposal, p50 / p99 | Entry without, p50 / p99 |
| --- | --- | --- |
| One store (`--store-count 1 --block-count 160`, one run) | 1.7 / 7 ms | 1.0 / 5 ms |
| 64 stores | 7.6 to 7.9 / 13 to 15 ms | 6.7 to 7.2 / 11 to 14 ms |
| 64 stores that all write a snapshot (`--snapshot-mib 48`) | 10 to 14 / 25 to 141 ms | 9 to 12 / 16 to 89 ms |

A store takes about 0.02 cores. Opening took at most 120 ms. A lookup that reads the fingerprints of 160
blocks of 6,000 transactions took 20 ms from disk and 2.6 ms from the page cache; the worst case at that
load is 800 blocks. Without transparent huge pages (`madvise` or `always`), the 64-store median with a proposal is 13 to 15 ms.

