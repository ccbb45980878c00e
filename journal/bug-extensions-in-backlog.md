# One stall used up an auction's extensions

An independent model tester stalled commits for 140 s while time votes continued. With 500 ms blocks, an auction with `extend` of 2 s used all 64 extensions and was voided.

**Cause.** The blocks of the retained votes have old times. Each extension set a cutoff that had passed before any validator knew it, so it was missed again.

**Options.** Execution cannot tell where the backlog ends, because nothing in a block says when it was proposed. Extending past the longest possible backlog would
cost 38 s after the shortest stall. Only not counting the misses would leave one certificate round per 2 s of backlog, which delayed other auctions' closes.

**Fix.** Under rules version 3 a miss that a backlog can explain does not count, for 576 blocks after a counted one. In consecutive blocks it also doubles the distance from the first miss.

**Cost.** The last cutoff can be as far after the stall as the backlog was long: 21.5 s in the tester's case, which now settles with one extension.
A second real outage within those blocks may not count.

**Tests.** `backlog_of_one_stall_costs_one_extension` has 6 misses in 256 blocks, against 19 under rules version 2. `misses_that_outlast_a_backlog_count_again` shows the bound.
