# Replacing a silent or slow leader

## Problem

A frozen leader was noticed after 650 ms, which stopped commits for 1.0 to 1.2 s. A shorter timeout was unsafe for another reason: a request is
permanent and echoed, so `f` Byzantine requests and one honest validator on a bad link already deposed any leader.

## Options

| Option | Outcome |
| --- | --- |
| Expiring suspicions, and a quorum of them causes the usual request | Built. It costs one message delay more than a direct request. |
| Enter the view on a quorum of suspicions | Rejected by reasoning. Byzantine validators could complete that quorum for one honest validator and leave it alone in the view. Signed, dated suspicions would fix that and save about 70 ms; the target was met without. |
| A quorum for slow leaders too | Rejected by reasoning: a Byzantine leader would escape by serving one honest validator on time. They need a majority. |
| Make the commit timeout a suspicion too | Rejected by reasoning: a Byzantine leader could then starve 42 honest validators instead of 21. |

## Results

The files are in `crates/dalton-bench/tests/scenarios`, one seed each, on the simulator's earlier TCP model. Each row exercises one mechanism.

| File | Mechanism | Before: gap in ms, view changes | After |
| --- | --- | --- | --- |
| `leader-failure` | Keepalives and the silence timeout | 975, 5 | 522, 2 |
| `region-failure` | Skipping peers that fell silent with the leader | 1,117, 2 | 727, 1 |
| `flapping-leader` | An hour without preference | 999, 7 | 514, 1 |
| `all-disks-slow` | Sync delay in the timeout, and the drain allowance | 898, 6 | 612, 0 |
| `slow-leader-links`, `-proposals`, `-disk` | The Slow suspicion | Not replaced | Replaced once, within the 2 to 3 s of the fault |
| `leader-jitter` | Stalls of 90 ms | 238, 0 | 239, 0 |

Time votes in advance were built with the first row and not measured alone.

## Wrong guesses

- We expected that a validator that fails to skip a dead successor errs safely, because the echo raises its request. But those that had noticed the dead region
  also widened their preferred set, and asked for a *lower* view: three views and 832 ms. The set is now frozen while the leader is silent.
- `lossy-leader-link` first ran on six regions and had 3 view changes (6 before). The stalled link was in the leader's nearest quorum, so it really was worse placed. The file now has one region.
- Validators disagree on whom they distrust, above all the former leader about itself. One can then enter a lower view for a few milliseconds, which `view_change_count` counts.
  The failure scenarios were written with one view per fault, and now allow two. `scenarios/region-failure.toml` first paused us-east, where its leader is not.

## Overload

On CPU-bound machines at 120,000 tx/s the first version went through 18 views, as "silent" and "overdue", and each one resent votes and hedged fetches.
`overload.rs` damps all of those reactions. The simulator has no CPU model, so only runs on machines exercise the inbox signal. With it, the bound on fetches and
other changes of the same hour, on-off flooders caused 2 view changes instead of 6, and a steady flood none. The damping was not measured alone.
