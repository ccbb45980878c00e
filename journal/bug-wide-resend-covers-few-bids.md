# The wide resend covers only a client's first bids

**Found** while [adding that resend](recovery-time.md#the-failures-of-that-sweep). It is open.

**Cause.** If the first listed validator refuses a bid as unavailable, the client resends it to more than `f` stake. Those copies may use a third of the hedge burst: with 64 equal
stakes two bids, and then one per 2 s. Each further bid gets one replacement at once. If that validator and the other two recipients discard it, it waits for the
proof timeout, which exceeds the safe lead. Of 50 bids among 16 scripted validators, the slowest commits after 1,576 ms instead of about 500.

**Test.** `known_issue_a_burst_of_bids_is_delayed_if_the_first_listed_validator_is_unavailable`.
