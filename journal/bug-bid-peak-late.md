# A peak made accepted bids late without a fault

**Found by** an independent model tester, in two cases on one host, and [on 64 machines](throughput-on-machines.md). Both cases were traced in the simulator, by changing one mechanism at a time.

**Fixed on one host,** by two sets of changes. [The second](#the-second-set-of-changes) replaces the references of the first, and has not run [on 64 machines](#what-is-open).

## The first peak on new connections

Four validators are 150 ms apart on unlimited links. On processes, up to 43% of 24,000 accepted bids were late. In the simulator, 4,425 and 5,384 of 80,000 were.

- **Cause.** A link's window starts at 12.5 MB/s and grows only with acknowledgements, which arrive after the peak.
- **Fix.** A backlog of 250 KB of urgent datagrams gives them four times the default window for a second, unless the link has shrunk its window, has a long queue or loses packets. The default stays, because it also sets the size of every burst.
- **Test.** `a_peak_of_urgent_datagrams_does_not_wait_for_the_window_of_a_new_link`.
- **Cost.** A link that is slower than such a peak loses more of it for a round trip.

## A short queue at the interface

`tests/peaks/short-queue.toml` has seven validators with 200 Mbit/s and a queue of 64 KiB. With a queue of 100 ms no bid was late. There were three causes:

| Cause | Fix |
| --- | --- |
| When the bid slots open, an owner repeats 400 ms of bids on top of the new ones. That doubled its egress, from about 175 to 350 Mbit/s | A repeated bid is sent as a reference to the chunk that first carried it |
| Every link sent its copy of a batch within 4 ms, so the interface dropped packets and then idled | One pacer for all links, which take turns over 9 ms |
| The limits on repairs are sized for random loss: 312 KB/s per distant peer | The owner's first answer to each peer for a chunk of bids is not counted |

| Variant, with 13,000 bids and seed 1 | Late accepted bids |
| --- | --- |
| Before | 2,860 |
| Each link spreads a batch over 9 ms | 998 |
| That, and the owner's first answer is free | 1,085 |
| That, and requests are free | 143 |
| That, and repetitions wait once receipts show loss, for two different times | 130; 76 |
| That, without any paced repetition | 0 |
| **References, one pacer and free first repairs** | **0** |

- **Failed attempt.** Repetitions that yield to loss: the receipts showed it after 250 of their 350 ms. Without repetitions, a Byzantine leader could omit the bids.
- **Failed attempt.** The first round of requests for a chunk of bids was free too. A validator that resumed from a pause then filled its link with duplicate answers, and `bids-after-pause-on-slow-links.toml` lost bids in 6 of 40 seeds instead of none. With one free request to the owner it was 1 of 40.
- **Why references are per chunk.** The chunks, their signatures and the batches stay as they were. A peer that lacks a source, or holds a relay's forgery of it, requests the whole chunk from the owner at once.
- **A flaw of the first version.** On processes, the first peak on new connections still lost 100 of 24,000 bids in one of five peaks. References have a higher priority, and overtook sources that waited for the window. Each then cost a round trip.
  A simulated peak had 29,221 such chunks, and 25 once the owner referred only to chunks that the link statuses show as sent. The test is `no_reference_overtakes_a_chunk_that_waits_in_the_send_queues`.
  On a saturated host 3 of 13 peaks still lost 100 to 500 bids. The one with logs had 85 such chunks at each peer, so the queue delay now counts twice.
- **A mistake on the way.** The pacer first forgot its schedule whenever its queues were empty. That passed in the simulator, which queues a whole batch at once, and paced nothing for a driver that polls after each frame.
- **Tests.** `a_peak_of_bids_counts_behind_short_interface_queues`, `broadcasts_of_urgent_datagrams_fit_a_short_queue_of_the_interface` and `dissemination/tests/bids.rs`.
- **On processes** the tester's case lost 2.7 to 33% before. Two builds of these changes each lost none of 67,500 bids in twelve auctions, with queues of 32 to 128 KiB at 200 and 300 Mbit/s. Three of those 24 closes were `partial`.
- **Cost.** The end of a batch of bids arrives up to 9 ms later. A peer that lacks a referenced chunk gets that batch a round trip later. A Byzantine peer can make an owner send it each chunk of bids twice. The peer protocol has a new message.

## Transfers in the same queue

With those fixes, bids were still late beside transfers. An owner sends up to eight chunks of transfers to every peer at once. Those bursts lost a fifth of all packets on links that were a quarter full, and the transport then slowed every link.

**Fix.** Transfers pass the same pacer for 30 s after most links have lost 3% without a queue or an outage. Pacing them during the peak instead did not help, because the links had slowed before it.

| Simulated, seed 1 | Variant | Late accepted bids | Dropped packets | Bids' p99, ms |
| --- | --- | --- | --- | --- |
| 16 validators, 200 Mbit/s, a queue of 64 KiB, 10,000 tx/s, 7,500 bids | Before | 466 | 22% | 5,414 |
| | Only bids are paced | 3 | 21% | 2,316 |
| | Transfers too, during the peak | 18 | 21% | 2,210 |
| | **Transfers too, after loss** | **0** | 3% | 921 |
| 64 validators, 800 Mbit/s, 130 KB, 40,000 tx/s, 30,000 bids | Only bids are paced | 627 | 17% | 2,599 |
| | Transfers too, after loss and during the peak, and free requests | 0 | 6% | 1,085 |
| | **Transfers too, after loss** | **11** | 4% | 1,170 |

- **A regression on the way.** Pacing even two chunks made `saturated-links.toml` fail in 6 of 260 seeds instead of 3. A backlog of up to 20 KB now leaves at once, and those three seeds pass again.
- **Another.** At first each lossy link was paced by itself. `censorship-with-lossy-voters.toml` with 64 validators then had a p99 of 3,582 ms in its one seed, against a bound of 3,500. With the rule of most links it had 3,306.
- **Test.** `a_peak_of_bids_counts_beside_transfers_behind_short_interface_queues`.
- **Cost.** On a link with 3% of random loss, a burst of transfers arrives up to 9 ms later.

## The second set of changes

After the first, both cases still failed sometimes, and an independent model tester found a regression: a short loss that had ended made later bids late, which it did not in 0.5.0.
A trace of each batch's flush and of its arrival at each peer showed these causes:

| Cause | Fix |
| --- | --- |
| A peer that lacked a source discarded the reference, and requested its chunk. That cost the new bids in the batch a round trip, up to 300 ms before the close | A batch is compressed as a whole, and waits for its sources. References end while a source's repair still fits before the close, and the repetitions are paced to end by then |
| Until the bid slots opened, a peak travelled in regular chunks with the default window. They queued, then starved behind the urgent ones, so nearly no repetition could be a reference | They share the peak's window |
| Those chunks were not paced either. Their bursts always lost their end, and so one link slowed down before the bid slots opened. One lossy link did not start the pacer | An owner with 32 KiB of uncommitted bids has all chunks paced |
| Bids were flushed 10 ms after 10 KiB had accumulated, so about every 14 ms. The pacer sent each batch in 9 ms, at 1.5 times the rate of the bids | A peak is flushed every 10 ms |
| The links took turns of 12 KB, so an overflow at the end of a batch hit every peer, and only the owner could repair it | A link sends its whole backlog before the next one starts. The nearest are last |
| The node treated `ENOBUFS` from its own interface as loss | It sends those packets again for 100 ms, so a short queue acts like a long one. The simulator's queue stays silent, like a switch's |

| `short-queue.toml`, seeds 9 to 14 | Late accepted bids | Unconfirmed validators per seed | Dropped packets |
| --- | --- | --- | --- |
| Before | 28 | 3 to 5 | 6.5% |
| A flush every 10 ms | 0 | 2 to 4 | 6.3% |
| That, and whole backlogs | 0 | 2 to 5 | 6.8% |
| That flush, and paced regular chunks | 0 | 1 | 1.9% |
| The same, with 20 ms for a backlog instead of 9. Not kept | 0 | 1 to 2 | 2.1% |
| All three | 0 | 0 to 1 | 2.2% |
| **All three, and compressed batches** | **0** | **0 to 1** | **1.3%** |

| Case | Before | After |
| --- | --- | --- |
| `short-queue.toml` | 2 of 16 seeds lose bids | None of 48 |
| `first-peak.toml`, `loss-before-bid-slots.toml` | All four validators are unconfirmed | None |
| Simulated, 64 validators behind 130 KB, 30,000 bids, one seed | 11 late | None |
| Processes: the first peak of 24,000 bids | 1 of 2 peaks lost 100 | None of 6, all `complete` |
| Processes: queues of 32 to 128 KiB, 67,500 bids in twelve auctions | Up to 7% late, some closes `partial` | None, all `complete` |
| The same with 16 validators at 300 Mbit/s, 9,000 bids | None late | None late |
| Processes: the loss that had ended | 50 to 200 late in 8 of 8 auctions | None in 4 |

- **Not enough by itself.** Waiting for the sources left two or three validators unconfirmed in `loss-before-bid-slots.toml`. The oldest bids are repeated last, when no repair fits any more.
- **Rejected: batches of their own for repetitions.** An owner has one bid slot per 10 ms, and a peak's new bids use each. The repeated bids themselves would still be late.
- **Tests.** The three files above, `dissemination/tests/bids.rs` and `retry_queue.rs`.
- **Cost.** During a peak, transfers arrive up to 9 ms later, and a slower link loses more of them for a round trip. A heavy owner flushes up to 40% more batches. With round trips of over 355 ms to a quorum, bids are repeated whole.
  Behind a full short queue, a vote now waits for up to 100 ms instead of being lost. A Byzantine peer can get each referenced chunk twice.

## The protocol thread

On 64 machines, about twice as many validators had stalls of this thread after the first changes. These are its `perf` samples in the busiest 600 ms, in ms for all of 16 processes, with 10,000 tx/s and 7,500 bids on a busy host:

| Build, two runs each | Total | Verifying batch ids | Signing | BLAKE3 | Bids' p99, ms |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 1,989; 2,025 | 475; 445 | 208; 292 | 95; 105 | 562; 590 |
| References per chunk | 1,938; 2,520 | 425; 440 | 202; 313 | 149; 217 | 579; 714 |
| Compressed batches | 2,149; 2,053 | 486; 514 | 215; 182 | 124; 89 | 591; 611 |

The only work that the profile shows as added is a hash of each compressed chunk at both ends, 3 to 5% of the thread. It is gone. That does not explain twice the stalls, so their cause is not established.
The largest part is older: each batch in a bid slot has its owner's signature verified by itself.

## What is open

- **On 64 machines** the first changes halved the interfaces' drops, but no fewer bids were late. With four cores those machines had no idle CPU time, and their hosts stopped them for longer than the safe lead has to spare. The second changes have not run there.
- **Bids that exceed an interface** whose drops the kernel does not report are not refused, because loss without delay shows admission no rate. In the simulated peak of 64 validators the busiest owner needed 1.1 of its 0.8 Gbit/s.
  Its bids counted through their other recipients, and the closes were `partial`. In `exceeded-short-queue.toml`, six seeds lose 774 bids, against 1,726 before:
  `known_issue_accepted_bids_that_exceed_an_interface_with_a_short_queue_are_late`.
  A failed attempt limited bids to the delivered rate while receipts showed heavy loss. Those seeds still lost 611, because the receipts come too late. It also refused 42 bids in a seed of `loss-before-bid-slots.toml`, whose links carry them.
- **Bids that exceed the links** are refused only a round trip after they start, so some accepted ones are late. With seven validators at 40 Mbit/s, twelve seeds lost 38 in 0.5.0, 93 with references per chunk, and 39 now.
  An owner that has never filled a link cannot tell it from a faster one, on which a refusal would be wrong.
