# After a long disk stall, the first new block takes over 2 s (open)

**Found by** an independent model tester, on processes. Syncs hung for 45 s on two of four validators, without load. Commits resumed within 0.2 s, but the first block that closed
after the stall took 2.3 s at a one-way delay of 25 ms, up to 3.1 s at 75 ms, and 4.3 s at 150 ms. After a pause of the same validators it took 0.7 s. Release 0.3.0 has it too.

**Cause**, traced in the simulator. Time votes need no sync, so every close gets a quorum and none is abandoned, until each validator retains `MAX_REGULAR_VOTE_COUNT` (256) votes.
Each of those closes gets its block. At most `MAX_PIPELINE_DEPTH` (32) are uncommitted, and each takes three one-way delays. At 150 ms that is about 70 blocks per second,
and the lag is back to normal 4.8 s after the first commit.

**No fix was tried,** because neither candidate is small:

- Abandoning closes while logs are stalled changes which closes get a block, and so block times.
- A deeper pipeline needs longer header chains in certificates than clients accept (`MAX_PROOF_DESCENDANT_COUNT`).

**Test.** `backlog-after-disk-stall.toml` is expected to fail `backlog_drain_max_ms`. The `recovery` check does not judge it, because the quorum stays connected.
