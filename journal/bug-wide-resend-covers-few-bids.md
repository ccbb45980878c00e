# The wide resend covers only a client's first bids

**Found** while [adding that resend](recovery-time.md#the-failures-of-that-sweep).

**Cause.** If the first listed validator refuses a bid as unavailable, the client resends it to more than `f` stake. Those copies may use a third of the hedge burst: with 64 equal
stakes two bids, and then one per 2 s. Each further bid gets one replacement at once. If that validator and the other two recipients discard it, it waits for the
proof timeout, which exceeds the safe lead. Of 50 bids among 16 scripted validators, the slowest commits after 1,576 ms instead of about 500.

**Fix.** A bid's first wide resend needs no budget. Like its first send, it occurs once. [A bid's own retries](bid-recipients-and-retries.md) later replaced that special case.

**Cost.** With a standby as the busiest client's first endpoint, 16 validators, 400 bids per second and links of 1 Mbit/s, resends rose from about 600 to 1,550 in two seeds.
No timely bid was missed, but six validators were unconfirmed instead of four.

**What remains.** A client that has just seen an overload or congestion still sends one replacement.

**Tests.** `a_burst_of_bids_is_not_delayed_if_the_first_listed_validator_is_unavailable` and `each_refused_bid_goes_to_witness_stake_once`.
