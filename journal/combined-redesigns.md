# The close rule, the view timeouts and the flow controller together

**Question.** [The close rule](close-rule.md), the new view timeouts, the clients' routing and [the flow controller](flow-control.md) were each measured on a different base.
Is their combination no worse than 0.4.0? One host answers that, so no separate machines were used.

## Processes

Release builds of a1e9588e and 9fa73873 ran alternately, three times each, on a 32-core AMD EPYC virtual machine that ran nothing else. Its host had other tenants,
and the three slower reference runs were among the four that waited over 100 core-seconds for it.

| Scenario | Figure | 0.4.0 | Now |
| --- | --- | --- | --- |
| `reference.toml` with 16 validators, every signature verified, 20 s | p99, ms | 606, 569, 580 | 568, 593, 560 |
| | Cores per validator | 1.12, 1.09, 1.04 | 1.04, 1.08, 1.02 |
| `peak-bids-one-gateway` | Missed bids | 2,072, 1,917, 2,079 | 0, 0, 0 |
| | p99, ms | 12,617, 11,427, 13,370 | 349, 358, 385 |
| `peak-bids-after-pause` | Missed bids | 357, 2,380, 2,555 | 0, 0, 0 |
| | p99, ms | 2,509, 3,340, 3,475 | 1,336, 1,233, 1,250 |

Every transaction was certified. The reference load shows no difference. One of the new runs after a pause changed its view, and a development build on a busy host had missed 24 bids there.

## Random faults

Seeds 770000 to 770999 of `chaos.toml`, which guided no fix, on 0.4.0 and on 0af8a2e1:

| First violation | 0.4.0 | Now |
| --- | --- | --- |
| `median_accuracy` of a cutoff block | 29 | 8 |
| `median_accuracy` of another block | 6 | 4 |
| `recovery` | 3 | 6 |
| `fair_capacity` | 1 | 1 |
| `timely_inclusion` | 1 | 1 |

The first row is no gain of the system: [that check is narrower](bug-minority-dates-blocks.md#the-narrower-check) now. The recoveries are slightly worse. Seeds 770184, 770427 and 770786 fail only now,
by 130 to 260 ms. Seeds 770240 (4.1 s), 770869 (5.3 s) and 770492 (an auction's creation gets `sealing_key_unavailable`) fail on both builds. None of these is traced.

## Tests that replay one seed

One more message at a connection's start moves every later random packet loss. So each of these changes turned some replayed seeds red and others green, without any relation to their subject, and
several expected failures passed by chance. A known issue is better tested as a rate over a few seeds, as `simulate.rs` does for saturated links.

## An attacker's tactic that no longer occurs

Under the new close rule, the attacking leader uses later readings only if they would date the block. That occurs in the paused and the untimely attacks, whose `-later-readings` variants change views 7 and 3 times.
Under packet loss it does not: `cutoff-attack-busy-clients-later-readings` has the figures of the plain scenario. The 64-validator variants have not run since the rule changed.
