# Validators without enough CPU refuse or delay timely bids

**Found** when four validators [shared two cores under 60,000 tx/s](independent-check.md). It is open.

We ran four real validators on one core of a busy host, once per row, with the load starting 4 s before a cutoff:

| Bids per second | Transfers per second | Transactions refused | Timely bids missed |
| --- | --- | --- | --- |
| 300 | 29,700 | 71% | 0 of 1,154 |
| 3,000 | 0 | None | 0 of 11,370 |
| 3,000 | 27,000 | 89% | 3 of 11,477. They were accepted 130 ms after their arrival, and the close was `partial` |
| 10,000 | 20,000 | 79% | 12,211 of 38,182 |

So admission refuses transfers first. Bids have their own queues, and bypass the rate limit in the last 5 s.

**What remains.** Bids that need more CPU than there is cannot all count. Transfers also keep a quarter of the signature verification, so bids that need more than
three quarters of it wait, and are refused once 8 MiB of them do.

**Failed attempt.** With strict priority for bids, the test below refused none. But under one address's flood of bids, none of 100 groups held another address's single transfer,
and `a_full_queue_evicts_only_from_its_heaviest_connection` failed. The queue is chosen before any check of the auction, so such a flood could stop a validator's transfers at any time.
Strict priority only just before a cutoff was not tried.

**Test.** `known_issue_transfers_displace_bids_that_need_the_whole_verification_rate`. `transfers_displace_no_bid_within_three_quarters_of_the_verification_rate` covers the rest.
