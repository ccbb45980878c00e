# Byzantine leaders and further faults delay a recovery (open)

**Found by** the simulator's `recovery` check, once it [stopped excusing](bug-checker-excused-halts.md) them.

| Expected failure | Where the time goes |
| --- | --- |
| `successive-byzantine-leaders.toml`, 4.7 s | Five silent leaders. The first costs 1.3 s with the reconnection, each other 0.75 s, and the honest one needs 0.5 s |
| `chaos-seed-9200231.toml`, 3.2 s | A bare quorum spans round trips of over 300 ms. Restarts take 0.7 s, and a silent Byzantine leader then keeps its view for 1.9 s. A second recovery, with liars that hide batches at cutoffs, takes 2.4 to 2.7 s |
| `chaos-seed-9000377.toml`, 2.2 s | 1.2 s into the recovery, the source clock of the new leader steps back and forth by 3.7 s. The quorum needs that validator, and it proposes nothing for 0.7 s |

**A bound.** A deterministic protocol that tolerates `t` faulty validators needs `t + 1` message delays for a decision in some execution, even in a synchronous network.
That is the classic lower bound on rounds. For 21 liars it is 22 delays, which exceeds 2 s once a delay is over 91 ms, and the recovery promise covers 175 ms.
A random leader order makes such an execution unlikely, not impossible: `k` Byzantine leaders in a row have a probability of about `3^-k`.

The bound does not cover the scenarios above, which have at most four liars. A protocol with concurrent leaders could pass them. In this one, two silent leaders and
one commit take over 2 s. Skipping a leader that has already failed would save one of the five views. Neither was built.
