# Timely bids were late, and their result named nobody

- **Found by** an independent model tester (two cutoffs 50 ms apart), and by an earlier check of the promises (HTTP bodies of megabytes).
- **Showed as** thousands of late bids behind a `complete` close without an overloaded validator. In the first case the earlier, empty auction had the flag.

| Cause | Fix | Test |
| --- | --- | --- |
| A delay was charged only to the next cutoff | The vote compares the time of the last delay with its own cutoff | `a_delay_flags_each_cutoff_within_the_lead_and_a_past_one_whose_vote_is_still_queued` |
| A later refusal removed the flag of a vote that was still queued | Flags stay for 30 s | `a_refusal_keeps_the_flag_of_a_past_cutoff_whose_vote_is_still_queued` |
| The events of a bid's own round did not count as its delay | The next round reports them | `the_duration_of_its_own_round_delays_a_bid` |
| Refusals by rate limit, in a pause, as `unavailable` or of a connection set no flag | They do | `a_bid_beyond_the_rate_limit_of_its_account_flags_only_its_own_cutoff` |
| The wait counted from the decoding | `BidWaits` holds each HTTP body with a bid, and each connection with unread input after a bid. The protocol thread reads it | `only_a_body_with_a_bid_counts_as_waiting_while_the_host_has_not_read_it`, `a_round_reports_a_delayed_bid_that_is_not_decoded_yet` |

**Cost.** More results list a validator although every bid counted. A delay flags every cutoff within the lead, whatever the bid's auction, because an undecoded bid has none. A refused connection flags the cutoffs of the next 30 s.

A [later fix](bug-bids-wait-before-first-read.md) covers bids that are unread in a socket, and restarts.

**The promise check** then failed one run of four. Its model kept `overloaded_validators` when a cutoff moved, whereas the ledger has always cleared it. The flag had been too rare to show that.
