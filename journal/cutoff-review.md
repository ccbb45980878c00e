# Attacks on the cutoff round

A review of the cutoff certificate, the slots and the token bucket found six faults. All figures are from the simulator or
unit tests, with seed 1.

| Fault | Before | Change | After |
| --- | --- | --- | --- |
| An answer relays an honest cutoff vote with other slots, and the voter's own copy is then ignored | The honest list is not cited, so a leader may omit it | Only requested votes are read; the voter's copy replaces a relayed one | Cited by all |
| Cutoff messages have no limit | 3,500 verifications for one requested id; 30,000 ids served for one | `cutoff/peer_limits.rs` | 1 and 1 |
| A vote lists an owner's oldest batches, 30 with 128 validators | `stall-128-cutoffs.toml`: 104 of 3,563 timely bids late | A cutoff vote lists the newest 128 | 0 |
| A restarted validator admits bids against an overdraft that it cannot use | 4 validators, 800 bids/s at one entry with 200 KB/s: 19 late | It admits against the bucket | 0 |
| With an empty bucket, each admission takes a bid slot, until none is left before the cutoff | The same with 800 transfers/s, after the last fix: 31 late | Only the bid timer takes a slot ahead of the clock | 0 |
| Byzantine owners give full buckets to one honest holder | See below | Certificate announcement and work stealing | See below |

## One honest holder

The longest gap between commits, and the view changes:

| Fetch | 64 validators, 100 Mbit/s | 64, 1 Gbit/s | 22, 1 Gbit/s |
| --- | --- | --- | --- |
| The leader first, then the followers, with timeouts | 10.7 s, 7 | Not run | 7.4 s, 1 |
| Everyone at once, evenly from all listers, with an early timeout | 2.5 s, 3 | 2.2 s, 1 | 2.2 s, 1 |
| Everyone at once, with work stealing | 2.2 s, 3 | 1.0 s, 0 | 1.1 s, 0 |

The first guess was that bandwidth caused the gap. The second row shows that timeouts of silent listers did. Fetching
for all pending closes at once also took the gap with cutoffs 50 ms apart from 2.8 s to 0.5 s (13 validators).

A longer view timeout for large blocks was rejected. Followers cannot check how much the leader lacks, so every
Byzantine leader would get that time too.

## Catch-up under a flood

A validator that caught up requested every batch that a block's votes support. A flooder's bid slots get support beyond
its bucket, no peer stores that excess, and the timeouts filled the fetch window. Once a quorum needed that validator,
nothing committed for 45.6 s (`catch-up-under-flood.toml`). A limit per owner and block did not help. The fetcher now
applies the buckets along the pending blocks and requests only what they hold: the longest gap is 0.4 s.

## What remains

The holder still sends every byte to every validator. The simulator limits links, not network interfaces, so it does not
show that cost: 42 times 18 MB per cutoff. If the holder is the leader, the attack worked in every block, at 16 MB/s per
follower. With 13 validators, four of them Byzantine and near the leader, p99 was then 1.1 s at 1 Gbit/s. At 100 Mbit/s it was
5.3 s, with four view changes. The leader now leaves out the batches of an owner that a majority has had to request. In
`single-holder-leader.toml` that took the longest commit gap from 2.4 to 1.6 s, p99 from 2.6 to 1.9 s, and the view changes from
four to none. A test on a batch's age was rejected: the attacker can deliver just before the close, like an honest owner. A cutoff's
block cannot leave the batches out. No timely bid was late in these runs. Followers that fetch distinct stripes and serve
each other would remove the cost.

## Followers that serve each other

With a limit per validator in the simulator, that cost appeared. The rows have 22 validators, and one run each.

| Fetch | 330 Mbit/s per validator: commit gap, view changes | 1 Gbit/s per link |
| --- | --- | --- |
| Everyone from the holder | 6.2 s, 1 | 1.5 s, 0 |
| Each starts at another batch, and announces what it has received | 1.7 s, 2 | 1.1 s, 0 |

The attackers announce everything and serve nothing. Fixed stripes without announcements were rejected by reasoning: a third of the stripes would have a Byzantine
relay, and fall back to the holder. The threshold for announcing a certificate fell from 1 MiB to 64 KiB after a chaos seed in which 800 KB, fetched first by the
leader and then by the followers, timed out two views.

`single_holder_batches` is now in `chaos.toml`. With only that behaviour, 8 of 150 seeds failed at first. All eight passed later, but other changes were merged meanwhile.
Two of them, which looked like slow fetches, followed a suspension that left the transport with too short a base round trip.
