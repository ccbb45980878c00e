# A peak made accepted bids late without a fault

**Found by** an independent model tester, in two cases on one host, and [on 64 machines](throughput-on-machines.md). Both cases were traced in the simulator, by changing one mechanism at a time.

**Partly fixed.** The changes below end most of the loss on one host, but not [that on 64 machines](#what-is-open).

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

## What is open

- **On 64 machines** the interfaces dropped two to five times fewer packets, but no fewer bids were late. With eight cores and the full peak, 24 accepted bids were late before and 27 after, in one run each.
  About twice as many validators had stalls of their protocol threads before the cutoff. That is not traced, and these changes may cause it.
- **The first peak on new connections** still lost 10 and 800 of 24,000 bids in 2 of 7 peaks on a saturated host, after the entry validator's restart. Before, 8 of 12 peaks lost up to 10,400 on idle cores.
  Every such loss was of bids accepted 556 to 577 ms before the cutoff, in the first batches with repetitions. So references without a source are the suspect. The final build has not run on idle cores.
- **The short queue** lost 7% in one of the final build's three runs on that host, while five simulations shared its cores. The other two lost none.
- **In the simulator,** 11 of 30,000 bids were late with 64 validators behind short queues, as above. In `short-queue.toml`, whose busiest validator fills its interface with new bids alone, 1 of 12 seeds loses 2 bids:
  `known_issue_bids_that_fill_an_interface_with_a_short_queue_are_late_in_some_seeds`. Admission does not refuse them, because loss without delay shows it no rate.
- **Not tried.** Linux reports a drop in its own queue to the sender, which could hold the packet back instead. Repetitions could have batches of their own, so that no new bid waits for a reference.
