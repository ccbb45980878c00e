# Validators without enough CPU refuse or delay timely bids

**Found** when four validators [shared two cores under 60,000 tx/s](independent-check.md).

We ran four real validators on one core of a busy host, once per row, with the load starting 4 s before a cutoff:

| Bids per second | Transfers per second | Transactions refused | Timely bids missed |
| --- | --- | --- | --- |
| 300 | 29,700 | 71% | 0 of 1,154 |
| 3,000 | 0 | None | 0 of 11,370 |
| 3,000 | 27,000 | 89% | 3 of 11,477. They were accepted 130 ms after their arrival, and the close was `partial` |
| 10,000 | 20,000 | 79% | 12,211 of 38,182 |

So admission refuses transfers first. Bids have their own queues, and bypass the rate limit in the last 5 s.

**Cause.** Bids that need more CPU than there is cannot all count. But transfers also kept a quarter of the signature verification, so bids that needed more than
three quarters of it waited, and were refused once 8 MiB of them did.

**Failed attempt.** With strict priority for bids, the test below refused none. But under one address's flood of bids, none of 100 groups held another address's single transfer,
and `a_full_queue_evicts_only_from_its_heaviest_connection` failed. The queue is chosen before any check of the auction, so such a flood could stop a validator's transfers at any time.

**Fix.** The priority is strict in the 2 s before a cutoff. A flood of bids can stop transfers only then.

**Test.** `transfers_displace_no_bid_before_a_cutoff`. `transfers_displace_no_bid_within_three_quarters_of_the_verification_rate` covers the rest.
