# One frozen validator delayed a bid sheet by 3 s

**Found by** an independent model tester. A sheet started 2.5 s before the cutoff was late, and a command started in an outage ended 2.9 s after it.

**Cause.** An attempt asks each validator once. When all live ones had said "not yet", it waited up to 5 s for the frozen one before asking them again.

**Fix.** A query for the next block polls, as state queries do. An attempt whose height a quorum has not reached waits 500 ms for the rest. Statuses are requested again
every 500 ms while others are awaited. Ending that attempt early came first, and a tester showed that replies slower than 1 s then never counted.
Shortening the final wait for every query was rejected: the last validator may be the only one with the block.

**Cost.** Up to 20 small queries a second while a block is awaited.

**Test.** `a_frozen_validator_does_not_delay_the_retry_of_a_lookup` in `crates/dalton-client`.
