# Commits resumed late if the quorum needed a lagging validator

**Found by** an independent model tester, on real processes.

**Symptom.** A validator that had missed 160 s without load returned to complete the quorum. Commits resumed after 6 s at 80 ms one way, and 11 s at 150 ms.

**Cause.** Catch-up fetched 32 blocks per round trip, and the batches of only 64, however small they were.

**Fix.** While the others commit nothing, the limits are in bytes: 2 MiB of blocks in one burst of requests, and 16 MiB of their batches. The peer messages are unchanged.

**Failed attempt.** With the large window in every catch-up, `state-sync.toml` had one restore instead of two, because the blocks outran the snapshot. Ordinary catch-up keeps its pace.

**Cost.** Up to 16 MiB more of blocks and 16 MiB of batches in memory. A validator that has missed a heavy load still needs the time to transfer and execute it.
A Byzantine source can still serve blocks at only three times the chain's rate.

**Tests.** `quorum-needs-lagging-validator.toml` (10.2 s, now 1.7 s) and `quorum-needs-lagging-validator-with-load.toml` (5.6 s, now 1.1 s).
