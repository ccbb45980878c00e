# No statement passes the archives' last block once validators have pruned it

**Found by** an independent model tester, on real processes. With full stores, or a window longer than the retention, statements and account streams reported that nobody holds the history.

**Cause.** The archives end at a time after their last block. A validator needs that block's header to know that its own first block is the next one.

**Fix.** A validator never prunes the last archived block.

**Test.** `a_stream_passes_the_last_block_of_archives_that_lag_beyond_the_retention`.

A suspicion from reading was fixed with it, without a test: the search by time read the last height after the search, so an account stream could skip a block that was stored in between.

**Cost.** A validator keeps the last archived block, and what it can prune only together with that.
