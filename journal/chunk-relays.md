# Regional relays or an erasure-coded broadcast

## Problem

An owner that sends directly has an egress of 63 times its load: over 100 MB/s if 40,000 tx/s enter at six validators. Any
scheme that spreads this must survive 21 validators that drop, delay or corrupt what they should pass on.

## Options

- **Regional relays.** Two copies per region; one recipient forwards, the other serves repairs.
- **Coded broadcast.** Groups of up to 32 chunks get 60% Reed-Solomon parity. Each shard goes to one validator, which sends it to all. It needs no regions
  and no detection of faults, but every shard crosses the wide area twice, so batches ended 60 or 120 ms earlier.

Simulator, 64 validators, 40,000 tx/s entering at six, 1% loss, one run of 2 s each. Wide-area bytes and packets are means per validator.
The burst capacity was raised, so that no owner had to grow its share.

| Scheme | 21 Byzantine validators | p50 / p99 / p99.9, ms | Wide-area MB/s | Busiest, MB/s | Packets/s |
| --- | --- | --- | --- | --- | --- |
| Relays | None | 433 / 549 / 561 | 2.3 | 34 | 10,200 |
| Relays | Drop all, from the start of the measurement | 433 / 553 / 566 | 2.4 | 35 | 10,500 |
| Relays | Drop 15%, which is below the rate that excludes them | 434 / 554 / 569 | 2.4 | 34 | 10,300 |
| Relays | Drop, delay, corrupt, and ask for direct copies | 433 / 554 / 564 | 2.7 | 38 | 10,500 |
| Coded, 60 ms | None | 508 / 619 / 639 | 15.7 | 22 | 14,700 |
| Coded, 60 ms | Drop chunks, but not parity | 516 / 638 / 676 | 15.7 | 22 | 14,700 |
| Coded, 120 ms | None | 547 / 667 / 677 | 15.7 | 22 | 14,700 |

Relays are 70 ms faster and use a seventh of the wide-area bytes. Coding took another 0.16 cores per validator in `reed-solomon-simd`, by a profile of
those simulations on a busy host; it decoded as soon as enough shards had arrived. It wins only on the owner's egress. Its parity was unsigned, and a real
version would also have to authenticate that. The code is in the commits that [chunk-repair.md](chunk-repair.md) names.

The first coded runs gave 489 / 609 and were wrong: admission took the second hop for congestion, and clients spread the load over other
validators. The table's coded runs had that threshold raised from 60 to 400 ms.

On 64 machines without loss, relays gave 477 / 615 with 2.1 MB/s between regions, and 473 / 590 with 21 faulty relays on a later build.

## Choosing relays

An owner's own round trips do not show which distant peers are near each other. So each validator names the relays that it accepts, and
both sides derive the primary and the backup from a ranking per chunk. A rotation chosen by the owner was the first idea, but a
recipient would then know neither whom to ask nor who had failed.

- Failures count per owner. Otherwise a Byzantine owner could withhold chunks from honest relays and get them excluded for all.
- 21 validators that accept no relay would raise the copies from 12 to 33. The owner therefore stops at 18, and assigns the smallest groups to other relays.
- One attack was not simulated: relays that drop only when both a region's primary and backup are Byzantine, and rarely enough to stay accepted. Each such
  chunk costs a wide-area repair, so the batch can miss its close. Coding has no such case.

## When to relay

The first rule was the egress budget alone. At 120,000 tx/s every owner exceeded it, so each forwarded as much as it saved, and also verified
what it forwarded. On machines that [collapsed](chunk-repair.md#repair-as-positive-feedback). An owner now also needs three times the median rate.

Always relaying cut the wide-area bytes of an even load from 10.2 to 3.3 MB/s, for 8 ms at p50 and 3 ms at p99 in the simulator. That is
`egress_budget_mbit_per_s = 0`. It is off because faulty relays could then delay every transfer, and it has not run on machines at that load.

A single entry validator grew its fair share until it sent 80 MB/s and filled its uplink, with a p99 of 3.8 s in the worst second. A heavy owner now
refuses transfers above 400 Mbit/s, so that clients spread first.

The committed share grows to at most twice the recent use. A step from 10,000 to 25,000 tx/s at six owners caused about 200 refusals, and one from 100 to
40,000 tx/s gave a p99 of 544 ms, both simulated. The factor stays, because it also bounds what idle Byzantine owners can claim at once.
