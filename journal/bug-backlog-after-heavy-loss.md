# New transactions waited behind a backlog of old closes

**Found by** an independent model tester, on real processes.

**Symptom.** After 35 s of 45 to 70% packet loss, old blocks commit within 2 s, but a new transfer takes 3 to 4 s at 60 ms one way, and 9 s at 160 ms. A hung disk in the quorum has the same effect.

**Cause.** Validators that still hear a quorum keep up to 256 time votes. The leader builds a block for each close, at most 32 uncommitted ones at a time, so the backlog takes up to eight commit latencies.

**Fix.** Two other changes shorten it: closes without a quorum of readings are [abandoned](bug-late-readings-date-blocks.md), and the links' windows are [restored](bug-window-outlasts-slow-link.md) when the loss ends.
The scenario's p99 fell from 3.1 s to 1.9 to 2.7 s with the second alone (8 seeds), and to 1.3 to 1.5 s with both (4 seeds).

**Still open.** The hung disk, in which every close has a quorum of readings, was not measured again.
A deeper pipeline would exceed the 63 descendants that a commit proof may have.

**Test.** `backlog-after-heavy-loss.toml` bounds `latency_p99_ms`, and expects `fair_capacity` to fail, because [commits pause during the loss](bug-no-commits-under-severe-loss.md).
