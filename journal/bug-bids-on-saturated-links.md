# Transfers that saturated the links made bids late

**Found by** `saturated-links.toml`, which missed 121 timely bids in 0.3.0 and 169 later, and left all seven validators unconfirmed.

**Causes**, from a trace of each link's bytes by message type:

- An owner sent 130 KB before it noticed the overload, and most of its repairs were lost too, because the windows took a second to shrink.
- The predicted queue of a bid included the transfers, which a bid overtakes. Most missed bids were refused for that.
- Clients send a bid to three validators, so bids alone take 60% of the busiest links. Repeating them in the bid slots overloaded those links even without transfers.

**Fix.**

- For 5 s before a cutoff, transfers leave in slow start. For 2 s, a validator that paces them sends none.
- A link that overflows a queue is paced at its delivered rate from the first loss reports on. Its reported queue delay is no longer smoothed.
- Only bids count toward the queue that refuses a bid.
- On saturated links repetitions get only the spare rate, newest first. A bid that committed through another validator is not repeated.

| Version | Seeds that pass | Missed bids per seed |
| --- | --- | --- |
| The link's rate limit, and no transfers in the bids' queue | 0 of 8 | 0 to 55 |
| Also slow start and paced repetitions | 5 of 12 | 0 |
| The same, but bids may take 75% of the rate instead of half | 0 of 12 | 0 |
| The same with half, but bids count toward slow start | 3 of 16 | 0 |
| The rate from acknowledgements instead of from the span between losses, which gave 66 to 83 KB/s for 122 | 14 of 16 | 0 |
| Slow start without the link's rate limit | 6 of 12 | 0 |

**Cost.** In the 5 s before a cutoff, transfers far above a validator's recent rate [wait for a second or more](bug-burst-delays-transfers-before-cutoff.md). A link's rate limit lasts for up to 3 s after its cause.

**What remains.** In 20 further seeds no timely bid is missed, but in three of them one validator is unconfirmed. In a traced run commits lagged by a second, and more bids were uncommitted than
the spare rate could repeat in the bid slots. Another rate for repetitions did not help: 0.6 of the estimate instead of 0.7 failed 6 seeds of 20 instead of 4, and in another build 0.85 failed 13 instead of 9.

If the bids alone exceed the links, no rule can include them all. Some bids that a validator accepts in the 0.6 s before it detects that are late: up to 27 of about 3,400 in `bids-exceed-links.toml`.
There the three copies of each bid exceed the links; single copies would fit.

**Tests.** `known_issue_saturated_links_leave_a_validator_unconfirmed_in_some_seeds` and `bids-exceed-links.toml` show what remains. The fix has the scenario, `a_burst_into_a_slow_link_stops_losing_packets_after_the_first_loss_reports`, and unit tests in `send_window.rs`, `delivery/tests.rs` and `batch_builder/tests.rs`.
