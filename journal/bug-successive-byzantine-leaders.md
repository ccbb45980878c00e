# Byzantine leaders delay a recovery (partly open)

This is the state of release 0.4.0. [Recovery leaders and a later growth of the timeout](view-timeout-and-recovery-leaders.md) followed.

**Found by** the simulator's `recovery` check, once it [stopped excusing](bug-checker-excused-halts.md) them.

**Cause.** A leader that stays reachable and proposes nothing costs a timeout and a view change. In `successive-byzantine-leaders.toml` the first costs 1.3 s with the reconnection,
each other 0.75 s, and the honest one needs 0.45 s. The order is drawn with replacement, so three liars led five views.

**Fix.** A validator that requests a view avoids two kinds of leader, if another is usable:

- Those whose views have ended since the last timely commit or reconnection. The set is cleared once it exceeds `f` stake, because an honest leader has then failed too.
- After a commit timeout, those with no known vote for the last committed block or a later one. They hold at most `f` stake.

| Liars | Seeds | Median before | Median after | Longest before | Longest after |
| --- | --- | --- | --- | --- | --- |
| Vote until the split | 20 | 4.0 s | 2.5 s | 6.0 s | 3.3 s |
| Stop voting 1 s before it | 10 | 4.0 s | 1.7 s | 6.0 s | 1.8 s |

**Cost.** Validators with different sets request different views, which can add a message delay or a view change. A liar can cause that by sending its votes selectively.

**Equivocation.** In chaos seed 32, a leader's conflicting proposals cost a timeout, and the recovery took 2,028 ms. A validator that sees the conflict now requests a view
at once, which gives 872 ms. A leader that shows it to at most `f` stake still gets its timeout. The test is `only_conflicting_prepares_of_more_than_f_stake_replace_the_leader`.

**Not built.**

| Idea | Reason |
| --- | --- |
| No growth of the timeout until more than `f` stake has failed | With 64 validators, a timeout that is too short for every leader would first grow after 22 views, not 4 |
| Prefer the leader that last committed | In the scenario that is the first liar |
| Avoid validators that request no view change | It describes the simulator's liar, and any other evades it at no cost |

## Chaos seeds

Of eight traced seeds from 730000000 on that fail `recovery`, seven have this cause. The other is [a slow backlog](bug-hidden-batches-slow-backlog.md).
In each, the first honest leader's view committed a new block within 0.9 s.

| Seed | Byzantine leaders in the recovery | Recovery |
| --- | --- | --- |
| 730000011 | 1 | 2.02 s |
| 730000578 | 1 | 2.26 s |
| 730001053 | 1 | 2.28 s |
| 730000112 | 1 | 2.58 s |
| 730000868 | 2 | 3.02 s |
| 730000274 | 2 | 3.29 s |
| 730001881 | 3, each with a timeout of 0.9 s and a view change of 0.5 s | 4.65 s |

## No protocol meets 2 s against 11 or more liars

This assumes that "commits resume" means that a pending transfer is ordered, and that every honest validator knows it by 2 s. It does not cover
a reading in which an empty block, or a commit at one validator, suffices.

The promise covers one-way delays up to `d` = 175 ms. Let the network deliver everything sent in `[k * d, (k + 1) * d)` after the reconnection at `(k + 1) * d`.
The validators then run in synchronous rounds, and 11 rounds end within 2 s.

During the outage, let a client give each validator one of two transfers that spend the same funds. If commits resume in time, all honest validators know after 11 rounds
which one is first, and if all held the same one, it is that one. That is binary consensus. A deterministic protocol that tolerates `t` crashes needs `t + 1` rounds for it in some execution,
by the classic lower bound, so `t` is at most 10. A Byzantine validator can imitate a crash, and 64 validators must tolerate 21. Random choices do not help a promise that
must hold in every execution: fixing them gives a deterministic protocol. They only make a miss unlikely, here about `3^-k` for `k` Byzantine leaders in a row.

**What remains, and is not covered by that bound.** `successive-byzantine-leaders.toml` has four liars and takes 3.2 s. A protocol with concurrent leaders could pass it.
One silent Byzantine leader can also suffice: with a bare quorum over round trips of 325 ms and an uncommitted cutoff, its timeout is 1.7 s, which an honest leader may need for a fetch.

**Tests.** `successive-non-voting-leaders.toml` (4.7 s, now 1.8 s) and `successive_leaders_differ_until_more_than_f_stake_has_failed`. `successive-byzantine-leaders.toml` remains an expected failure, bounded at 3.5 s.
