# New transactions wait behind a backlog of old closes (open)

**Found by** an independent model tester, on real processes.

**Symptom.** After 35 s of 45 to 70% packet loss, old blocks commit within 2 s, but a new transfer takes 3 to 4 s at 60 ms one way, and 9 s at 160 ms. A hung disk in the quorum has the same effect.

**Cause.** Validators that still hear a quorum keep up to 256 time votes. The leader builds a block for each close, at most 32 uncommitted ones at a time, so the backlog takes up to eight commit latencies.

**Not fixed.** Two changes were considered, and neither was built. Fewer retained votes would skip closes after a shorter stall, against the guarantee that a successor skips none.
A deeper pipeline exceeds the 63 descendants that a commit proof may have, unless execution and voting run ahead of proofs.

**Test.** `backlog-after-heavy-loss.toml` expects `latency_p99_ms` to fail.
