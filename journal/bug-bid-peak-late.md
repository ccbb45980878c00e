# A peak made accepted bids late without a fault

An independent model tester found two cases on one host. Both were traced in the simulator, by changing one mechanism at a time.

**Both are open.** The commit "Spread bid batches over their slot, and let a peak exceed a new window" has the two changes below, and the commit "Withdraw the changes to the pacing of bids" takes them out.
With them the transport's tests, 236 `small::` scenarios and 14 `resized::` ones passed. But they change the timing of every run with large bid batches, the other variants had not run, and real processes had confirmed neither.

## The first peak on new connections

Four validators are 150 ms apart on unlimited links, and get 80,000 bids in the last second, three copies each.

| Variant | Seed | Late accepted bids | Refused timely bids |
| --- | --- | --- | --- |
| Before | 1; 2 | 5,384; 4,425 | 9,894; 2,969 |
| Twice the default window | 2 | 0 | 0 |
| Four times | 1 | 0 | 0 |

- **Cause.** The window starts at 12.5 MB/s and grows only with acknowledgements, which arrive after the peak.
- **Change.** A backlog of 250 KB of urgent datagrams gives them four times the default window for a second, unless the link has shrunk its window, has a long queue or loses packets. The default stays, because it also sets the size of every burst.
- **Test.** `known_issue_a_peak_of_urgent_datagrams_waits_for_the_window_of_a_new_link` does not panic with the change.
- **Cost.** A link that is slower than such a peak loses more of it for a round trip.

## A short queue at the interface

`tests/known_issues/short-queue.toml`: seven validators with 200 Mbit/s and a queue of 64 KiB. With a queue of 100 ms no bid is late.

While it repeats its bids, a busy owner flushes 60 KB every 10 ms, which is 290 Mbit/s to six peers. Each link sends its copy within 4 ms, so the interface drops packets and then idles.
Of that owner's 28 batches from 580 to 320 ms before the cutoff, none reached more than two of the six peers. From 210 ms on, each reached five or six.

| Variant, late accepted bids | 10,000 bids, seeds 2; 3 | 13,000 bids, seed 1 |
| --- | --- | --- |
| Before | 721; 33 | 2,860 |
| No limits on the repairs of bids | 277; 182 | 1,452 |
| Repetitions end 150 ms later | | 2,090 |
| No paced repetitions | | 27 |
| **Each link spreads a batch over 9 ms** | 0; 0 | 1,028 |
| The same over 15, 20 or 25 ms | | 1,479; 1,649; 1,636 |
| Over 9 ms, and no limits on the repairs of bids | 0; 0 | 87 |

- **Change.** Spreading over 9 ms, with which seeds 1 to 4 lose none of 10,000 bids.
- **Cost.** The end of a bid batch of over 4 KiB arrives up to 9 ms later. Transfers on that link are spread with it.
- **Still late with it.** `known_issue_repeated_bids_overflow_short_interface_queues`. Repetitions on top of new bids exceed the interface for 300 ms, and only a long queue absorbs that. The limits on repairs stay, because they bound what a Byzantine peer can request.
  Without repetitions, a Byzantine leader could omit the bids. Untried: repetitions that yield once peers request repairs of bid chunks, and larger limits on those repairs within the owner's overdraft.
- **Not confirmed on real processes.** On a saturated host the tester's case lost 28 to 52% of its bids with or without the change, against 3 to 5% on idle cores before it.
