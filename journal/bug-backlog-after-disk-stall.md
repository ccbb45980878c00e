# After a long disk stall, the first new block took over 2 s

**Found by** an independent model tester, on processes. Syncs hung for 45 s on two of four validators, without load. Commits resumed within 0.2 s, but the first block that closed
after the stall took 2.3 s at a one-way delay of 25 ms, up to 3.1 s at 75 ms, and 4.3 s at 150 ms. After a pause of the same validators it took 0.7 s. Release 0.3.0 has it too.

**Cause**, traced in the simulator. Time votes need no sync, so every close gets a quorum and none is abandoned, until each validator retains `MAX_REGULAR_VOTE_COUNT` (256) votes.
Each of those closes gets its block. At most `MAX_PIPELINE_DEPTH` (32) are uncommitted, and each takes three one-way delays. At 150 ms that is about 70 blocks per second,
and the lag is back to normal 4.8 s after the first commit.

**Fix.** A validator whose log has stalled for 2 s, and that retains 32 votes, casts no further regular vote, and so skips those closes. It keeps voting while it holds a bid for a future cutoff.
The first new block takes 1.6 s instead of 4.7 to 5.2 s (four seeds). A deeper pipeline would need longer header chains than clients accept (`MAX_PROOF_DESCENDANT_COUNT`).

**Cost.** Transfers that arrive later in such a stall get the first new block's time, as after a pause. A stall with an uncommitted bid still builds the whole backlog.

**Test.** `backlog-after-disk-stall.toml`.

## With an uncommitted bid

A bid needs only one block within its batch's lifetime of 2 s. So a stalled validator now votes only at the first close of each second, and only while a batch with a bid is unexpired.
The claim above about a deeper pipeline was wrong: clients accept 63 descendants, and the pipeline used half of that. It now has 64 blocks, and a follower keeps 128 proposals.

| Scenario | What applies | Drain before, ms | After |
| --- | --- | --- | --- |
| `no-commits-2min.toml`, two seeds | Not the sparse votes | 1,925 and 2,080 | 926 and 969 |
| `backlog-after-disk-stall-with-bid.toml`, four seeds | Both | About 5,000 | 1,629 to 1,631 |

Other stalls keep every close, up to 256. Byzantine leaders can cause those, and must not change a transfer's time that way; `stall-10s.toml` requires it.
