# Hidden batches slowed the recovery after a final cutoff

**Found by** an independent model tester, in the simulator and on processes, as a regression of [building pinned closes before a cutoff's block](bug-votes-without-quorum-leave-gaps.md).
One of five validators hides a batch in each vote, and a one-way partition crosses a cutoff that cannot be extended. Commits resumed after up to 2.8 s instead of 0.8 s.

**Cause.** The leader must hold a pinned close's batches to know whether it adds a bid. Its prefetch predicted only regular quorums, so it fetched the hidden batches one close per round trip.
Its view timed out, and the next leader started again. By reading, pinned closes before a `missed` close took the same path.

**Fix.** The prefetch predicts with the same pinned closes as the selection. No message or rule changes.
The tester proposed a second fetch in `defer_to_pinned_closes`. That would have left the path before a `missed` close as it was.

| Build, 40 seeds | Median and longest recovery, ms | Seeds over 2 s |
| --- | --- | --- |
| Before the regression | 570; 576 | 0 |
| With it | 1,650; 2,438 | 6 |
| With the fix | 721; 816 | 0 |

**Test.** `hidden-batches-in-pinned-closes.toml`, which took 2,438 ms.

**Cost.** Such a recovery still takes one fetch more than before, here 150 ms.
