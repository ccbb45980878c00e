# CI only warned about some wrong answers

**Found by** reading the tests.

**Cause.** A busy host can miss a deadline, so `--report-timing-only` and `tests/run.rs` ignored every check that involves time. Those checks also held
cases that no load explains. `clock_sweep.rs` looked at two guarantees only.

**Fix.** These now always fail:

| Case | Where |
| --- | --- |
| A close confirms a validator whose timely bid is lost | `confirmed_inclusion` in `dalton-bench`, `accepted_bids` in `promise-check` |
| A block's time is over 50 ms from the readings, or a clock is that far ahead | `time_accuracy` in both |
| Pruning without two confirmations that could still be valid | `checked_pruning` |
| An auction reaches its opening timeout | `auctions_open` |
| No commit, or a stale answer, for over 15 s | `promise-check`; `tests/run.rs` adds the longest stall and sync that it measured |
| Any violation in the clock sweep | `clock_sweep.rs` |

A pause of 2 to 15 s on processes remains a warning. The simulator enforces the 2 s. A run of `promise-check` on two busy cores passed, with warnings about late bids.

**Tests.** `test_late_bid_is_a_wrong_answer_only_if_its_validator_is_confirmed`, `test_only_a_short_miss_is_a_warning`, `test_pruning_without_current_confirmations`,
`late_links_excuse_an_accepted_bid_only_if_the_result_names_its_validator`.
