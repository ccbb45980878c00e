# Python calls outlasted their timeouts, or waited for an answer that could not come

**Found** by independent model testers. `wait_for_result(timeout_s=2)` blocked for 60 s on a halted chain. With `timeout_s=2`,
`get_transaction` took 15 s with two frozen archives. `wait_for_result` and `get_settlement` of an unknown auction ran to the timeout.

**Cause.** `wait_for_result` gave its lookups the client's deadline. The search of the archives asked them in sequence, with 5 s each, and
checked the deadline only after a whole pass. No combination of `not_retained` answers was conclusive.

**Fix.** Every step gets the call's deadline. Archives are hedged after 0.5 s like other nodes. A scan of blocks now ends at the deadline too,
and the client keeps each id's position, so that the next call continues there. An auction is not found if more than `f` stake and every
listed archive lack it, and a state later than the call does not hold it.

**Cost.** A proof of expiry that takes longer than `timeout_s` needs further calls.

**Tests.** `test_wait_for_result_ends_at_its_own_timeout`, `test_frozen_archive_does_not_extend_the_timeout`,
`test_lookup_leaves_a_frozen_archive`, `test_scan_continues_where_the_previous_call_timed_out`,
`test_unknown_auction_has_no_result_and_no_settlement`.
