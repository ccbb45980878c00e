# With a block interval of 2 s, commits resumed after 2.3 s

**Found by** an independent model tester, who cut and restored all links of four real processes.

**Cause.** Since [the fix of block times](bug-late-readings-date-blocks.md), the first block after an outage needs a close that the whole quorum has voted at. The next one could be a whole interval away.

**Fix.** From 750 ms after the first uncommitted close, retry closes divide the interval into equal parts of at least 250 ms. They lie on a fixed grid, so validators with different
committed heights agree on them. Intervals under 500 ms are unchanged. Refusing long intervals in `genesis create` would not have helped existing chains.

The tester's script now measures 0.42 to 0.57 s.

**Cost.** A chain with a long interval gets extra blocks while a commit takes over 750 ms.

**Tests.** `recovery-with-long-interval.toml`, which took 2.2 s, and `retry_closes_divide_a_long_interval_while_a_block_is_overdue`.
