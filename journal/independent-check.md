# The independent check

## Problem

The simulator and the benchmark's checker share types and assumptions with the node. A wrong
assumption in those passes both. `promise-check/` was written by a model that read only the design's
guarantees, `docs/` and `dalton --help`, and never the Rust source.

## Choices

| Question | Options | Choice |
| --- | --- | --- |
| What to record | Decoded outcomes, or raw frames | Raw frames. The recorder verifies nothing, and a stricter check can run on an old recording, as happened below. |
| Whose balances | Genesis accounts, or new ones | New ones. A block lists only ids and results, so a model can follow only accounts that nobody else uses. |
| Partitions | `is_cut` in the config, or a proxy | A proxy per link. The config is read only at start, and the emulator is the product's own code. |
| BLAKE3 | A second package, or 50 lines of Python | Python, so that another machine needs one package. |
| Test input | Synthetic histories, or a real one | A real one, doctored. Synthetic ones would need a second implementation of the node. |

## Findings

1. The client protocol's encodings were not documented: `docs/client.md` pointed to the source. They
   were derived from the command line's traffic through a logging proxy and from probing a node, and
   are now in that page. `docs/formats.md` was right and complete for everything that was used.
2. A validator with a restored data directory answers about the tip before it has caught up. The first
   run showed block 38 served as the latest when 60 was certified. The 3 s age limit of `is_current`,
   which landed later, still lets a recent copy through: 8 of 8 tries with a copy 2 s old answered from
   up to 30 blocks behind (50 ms blocks), 6 of them for over 600 ms. `catch_up_first` checks this.
3. Catch-up after a restart can stop after exactly 32 blocks, for 1 to 4 s: heights 73 to 105, 543 to
   575 and 135 to 167 in three runs. The log blames the leader meanwhile. The cluster keeps committing,
   so no check fails on this once the validator stops calling itself current.
4. The documents did not say how far behind a validator may be before it says so.

A wrong guess: `catch_up_first` first allowed 1 s of lag in every case, and passed a recording that
showed finding 2. Only a crash of the peers justifies that margin, so it now applies only then.

## Runs

All ran on a shared 32-core host with a load average of 60 to 110.

| Validators | Faults | Certified transactions | Longest recovery | Failed checks |
| --- | --- | --- | --- | --- |
| 4, before state sync | 15 | 4,205 | 547 ms | `stale_answers` (findings 2 and 3) |
| 7 | 15 | 9,565 | 483 ms | None |
| 4, pinned to two cores | 15 | 2,320 | 694 ms | None |
| 4 | 30 | 21,173 | 572 ms | None |
| 4, with 8 restored disks and one state sync | 17 | 5,815 | 102 ms | `catch_up_first` (finding 2) |
| 7, with short faults | 15 | 3,847 | 651 ms | None |

The largest proven clock error was 14 ms, with sources up to 18 ms off.

## Sealed auctions, loans and archives

The extension was written the same way: from the design, the auction rules and `docs/`, without the Rust source.

| Question | Options | Choice |
| --- | --- | --- |
| How to seal | The command line, a second timelock implementation, or the Python client's native module | The module. The command line refuses invalid bids, cannot send at a chosen millisecond and leaves no frames to record. The recorder keeps each plaintext, so the ledger's decryption is still checked from outside. |
| Whose funds | Separate accounts for bidders, or those of the transfers | The same. Transfers then race with holds, and cause insufficient funds and defaults. |
| Visible interest | Long loans, or high rates | Rates from -40,000% to 200,000% a year, so that loans of a few seconds accrue hundreds of cents. |
| Pruning in a short run | Wait for the 150 s minimum, or start the chain in the past | 12 s with all clocks 150 s behind, then a restart. It also gives an outage across cutoffs and maturities. |
| Finding opening keys | Decode every validator operation, or find a transaction's end by its id | By its id. Only the tag and the auction are needed. |

The model of auctions and loans matched the ledger on the first complete recording, with no change to either. No run
showed a wrong result, a lost transaction or early pruning.

Wrong guesses, all in the checker:

- `safe_pruning` reported a block pruned at an age of 24 s. The validator had lost its disk and was current again within 3 s,
  with a gap below its snapshot. Only a rise of `history_start` within one connection counts now.
- The local run waited for the last old block to be pruned, and so for 150 s: the validators kept it until newer blocks were
  old enough. It now waits for half that height.
- A later run missed one cutoff with 4 bids. Every link had stalled for 0.85 s from the moment at which the injector started a
  process, on the event loop that carries the proxies. It now does that on other threads. The stalls in the two runs with
  hundreds of archive restarts may have had the same cause.
- A script restarted an archive before the killed process had released its port. That run was abandoned.

| Validators | Faults of validators, of archives | Certified transactions | Sealed auctions | Host load | Failed checks |
| --- | --- | --- | --- | --- | --- |
| 4 | 16, 23 | 13,425 | 159 | 40 to 90 | `safe_pruning` (the checker's error) |
| 7 | 16, 19 | 14,826 | 126 | 40 to 90 | None |
| 4, as in CI | 16, 24 | Not noted | 64 | 80 | None |
| 7, beside 2,000 tx/s | 8, 4 | 21,286 | 199 | 40 to 90 | None |
| 7, with faults of under 1 s | 61, 210 | 16,450 | 215 | Up to 210 | `timely_inclusion` (71 of 1,408), `recovery` (once, 2.6 s) |
| 4, with faults of under 0.4 s | 76, 416 | 14,722 | 204 | Up to 210 | `timely_inclusion` (49 of 1,393) |
| 7, beside 2,000 tx/s; a validator down for 212 s and an archive for 165 s | 3, 3 | 13,728 | 159 | Up to 210 | `timely_inclusion` (3 of 3,302) |

The last three ran at the same time on the 32-core host. At the four missed cutoffs that were examined, blocks took up to 1.6 to 2.3 s to
commit, and validators read their clocks up to 141 ms late, so the cluster was not timely. The other misses were not
examined. The checker takes timeliness from the injected faults alone, so these promises need a host that is not starved.

## After the change to QUIC and streamed batches

The local run had three gaps. Its links were perfect or cut, so no packet was lost in normal operation. No book needed over 32 pairings, so
a recording held no report of bid keys. And `recovery` judged only the first commit after a fault, so a stall after that commit passed.
The proxy now loses and delays packets, some auctions have 36 more bidders, and `commit_progress` judges every gap. We put the loss in the
proxy and not in the node's link emulation, so that the check does not rely on the code that it checks.

Each run had seven validators, two archives and 30 operations per second beside the auctions, and enforced the timing promises. They ran at
nice -15 on a 32-core host with a load average of 50 to 300. Runs with loss had an MTU of 1,500. Only the last had the extra bidders.

| Loss | Round trip between regions | Faults | Certified transactions | Longest recovery | Timely bids judged, skipped | Failed checks |
| --- | --- | --- | --- | --- | --- | --- |
| None | 0 | 16 | 4,792 | 479 ms | 427, 1,102 | None |
| 2% | 80 ms | 16 | 9,168 | 678 ms | 1,604, 1,128 | None |
| 5% | 300 ms | 16 | 12,241 | 1,744 ms | 2,369, 1,246 | None |
| 1% | 320 ms | 46 | 14,657 | 1,875 ms | 1,599, 3,251 | None |
| 2% | 80 ms | 16 | 6,974 | 831 ms | 1,022, 1,432 | None |

With a restart every few seconds, 71% to 81% of the closes were `partial`, because a restarted validator is unconfirmed for 31 s.

A separate trial upgraded a 0.2.0 testnet of seven validators and two archives by a joint restart. It had active loans, an open auction
that got 100 bidders before the upgrade and 100 after it, and two cutoffs inside the outage. All 518 earlier certificates and an earlier audit file
verified, every auction cleared as computed in advance, and the balances summed to the genesis total.

Two later recordings also passed all 42 verdicts: with 2% loss at 160 ms (longest recovery 873 ms), and with 5% at 320 ms (1,841 ms).

Four validators that shared two cores under 60,000 tx/s missed 3,578 timely bids. None had been accepted by the safe lead. That probably also explains the untraced
violations of the 30-minute memory runs on a saturated host.

A recording with 2% loss at 80 ms, at normal priority beside the test suites, failed four verdicts. One recovery took 2,586 ms. Three timely bids were late in `partial` closes:
two had not been accepted by the safe lead, and the result names the third one's validator as unconfirmed. A repeat on the otherwise idle host, with other random faults, passed 40 of 42 verdicts.
In the repeat one recovery took 2,089 ms, and one bid with a lead of 587 ms was late. In both recordings the slow recovery followed `restore_disk:all`. They are the only ones with these settings
in which a restarted validator repeats its last prepare vote, and the only ones at normal priority. The cause is not isolated.

## Skips, flow control and recovery leaders

Random scenarios combined repeated short pauses and partitions, crashes, clock steps, slow disks and slow links, half of them with `f` validators down.
Each failing simulation was repeated on the code before skips and the flow controller. No scenario halted a chain or broke agreement or durability.

| Finding | Evidence | Result |
| --- | --- | --- |
| A leader panicked on a selection of pinned votes | 1 of 1,300 simulations | Fixed; none in 800 more |
| Alternating pauses let blocks commit without a simultaneous quorum | 22 blocks in 3.6 s on processes | A documented limit, in `alternating-pauses.toml` |
| Timely bids are late if another validator resumes just before the cutoff, on links of 20 Mbit/s | 9 of 40 seeds, with up to 8 missed bids. In 0.4.0, 2 of 40 violate `timely_inclusion`, but 5 miss 397 to 1,206 bids | Open, in `bids-after-pause-on-slow-links.toml` |
| A bare quorum recovers slowly from 1.3 s of slow links if they have jitter | The next table | Open, in `jitter-after-slow-links.toml` |

Five seeds of the last scenario gave these ranges. Without the slow period, no bid is missed.

| Jitter | Longest commit gap, 0.4.0 | Now | Missed bids, 0.4.0 | Now |
| --- | --- | --- | --- | --- |
| 1 ms | 1.3 to 1.6 s | 0.9 to 1.8 s | 0 to 2,243 | 0 |
| 5 ms | 1.0 to 1.8 s | 1.2 to 1.9 s | 2,154 to 2,238 | 0 |
| 15 ms | 2.3 to 3.1 s | 1.6 to 5.0 s | 2,211 to 4,406 | 27 to 95 |

The cause is not isolated. The dependence on jitter suggests that a window which reacts to delay treats it as a queue, and grows back slowly.
