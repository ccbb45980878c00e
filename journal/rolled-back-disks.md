# A rolled-back disk that no reachable peer can expose

**Problem.** A restarted validator votes once a quorum has shown it their latest votes of its own. If its disk is an old copy and none of them holds
a later vote, it can contradict that vote.

## Attempts

We built two fixes, and ran them in the simulator with one seed. In `restart-with-one-validator-down.toml`, one of four validators is down and another restarts on its intact disk.

| Rule at each start | That scenario | `joint-restart-with-restored-disk.toml` | `rolling-restart.toml` | `restored-disk.toml` |
| --- | --- | --- | --- | --- |
| Hear a quorum (kept) | Passes: commits resume within 2 s | Passes | Passes | Passes |
| Hear every peer | No commit in the remaining 95 s, and 113 transactions uncertified | Passes | Passes | Passes |
| Always commit a `Rejoin` | The same | Fails | Fails | Passes |

We did not trace the last two failures.

Two more were not built:

- **Distrust a log whose inode or birth time has changed.** It misses snapshots of a volume or a machine. It also takes every moved disk for a rollback,
  which halts a chain of under four validators.
- **A counter outside the disk.** A file elsewhere returns with the machine's snapshot. A hardware counter would work, but needs an increment before each vote, and hardware that we cannot require.

## Why every fix halts

**Model.** Validators A, B, C and D have equal stake, so `f` is 1. A rollback restores all of a validator's persistent state. Messages can be lost, and safety assumes no timing.

- *Recovery:* three correct, connected validators commit a submitted transaction, also if one of them has restarted on its intact disk and the fourth is down.
- *Rollback tolerance:* the committed chains of correct validators are prefixes of each other, if one validator is Byzantine and another's disk is rolled back.

**Claim.** No protocol has both properties.

**Proof.** Assume one does. Take any run up to a time `t0`, and let `s` be A's disk then. Let `x` and `y` be new transactions.

*Run 1.* From `t0`, D is cut off, and a client submits `x` to A, B and C. They cannot tell D from a crashed validator, so by recovery B commits `x`, at some time `t1`.

*Run 2.* At `t0`, A and B crash, and D is cut off until `t1`. At `t1`, A restarts on `s`, its intact disk. A, C and D are connected, and a client submits `y`.
By recovery D commits `y`, at some time `t2`. Its chain lacks `x`, which nobody has signed in this run.

*Run 3* equals run 1 until `t1`. Then B is cut off, all messages in flight are lost, and A is rolled back to `s` and restarted. C is Byzantine, and
continues from the state that it has at `t1` in run 2, which depends only on its own state at `t0`. The client submits `y`.

At `t1`, A has the same disk and clock in runs 2 and 3, and D has received nothing since `t0` in either. Let both draw the same random values.
By induction over their steps, A, C and D then send and receive the same messages in both runs. So at `t2`, D has committed a chain with `y` and without `x`.
B has committed one with `x` and without `y`, which did not exist at `t1`. Neither is a prefix of the other, although B and D are correct, only C is Byzantine, and only A was rolled back. ∎

For `3f + 1` validators, let B, C and D be groups of `f`, and A one validator.

Only a change of the model helps: state that cannot be rolled back, or quorums that intersect in one more validator. The latter is the same as counting the
rollback toward `f`, which the guarantees do.
