# The rarer causes of failing chaos seeds

To find more failures per CPU second, the two chaos scenarios ran with 4 to 7 validators, up to 10 bursts and no sealing. Of about 3,100 seeds on 5df594e8, 23 failed. All figures are simulated.

| Cause | Seeds | Outcome |
| --- | --- | --- |
| Pinned closes | 7 | [Signed pins](signed-pins.md) |
| A wide window after two outages | 6 | Fixed, unless the second follows within one close |
| A slow recovery or start | 8 | Partly fixed, below and in the view timeouts |
| A false inquiry skips closes | 1 | A longer timeout |
| The checker mixed two quorums | 1 | Fixed |

## Windows

A second miss widened the window even if seconds of punctual readings lay between the two. Now the first two misses that a punctual reading follows are not counted. All six seeds then passed.
Ignoring all such misses would halt a quorum whose members miss different closes. With three ignored, the commit gap of `quorum-paused-at-alternate-closes.toml` rose from 497 to 1,544 ms, and with two it is 1,244 ms.

One of about 1,300 later seeds had an error of 73 ms: validators were paused 11 ms after their first reading since a restart. They [cannot tell that](bug-late-timers-halt-quorum.md) from a timer that stays late.

## Random loss was taken for congestion

Half of all seeds lose no packet, but each of 8 slow recoveries or starts had 0.4 to 4.6% loss. A log of the congestion controller showed hundreds of overflows in each of four, on links without a bandwidth limit.
Those links fell to 8 KB/s and copied no votes, and proposals arrived up to 1 s late.

- Any loss behind 50 ms of extra delay was an overflow. It must now exceed what the link loses without a queue.
- A suspension lowered the base round trip, once from 325 to 58 ms. That false queue lasted over 10 s. A round now lowers the base by much only if its last sample agrees.

Three versions that applied the second rule to small decreases too raised the p99 of chunks on a shared uplink from 40 to 86 ms.

The gain in the failure rate is not shown. With 4% loss, 2 of 500 seeds failed before. The first 300 ran again, and the same two failed.

## Smaller causes

- An uncertain clock alignment was retried only when a new peer answered, so one queued probe cost a whole second.
- An inquiry allowed 300 ms and the quorum's round trip. A farther honest voter that needed one retransmission was absent, and a lying leader could have timely closes skipped.
  It now allows 2.5 round trips to that voter. A liar that claims a long one can therefore prolong an inquiry to 875 ms.
- The checker took the start of its limit from the first quorum, and the allowance for slow disks from a faster one that formed 1.7 s later. It now takes the earliest deadline of any one quorum.
- The checker let an extended auction's close confirm the bids of a refused auction with the same cutoff.

## What remains

- **A creation that commits after its cutoff** (`creation-commits-after-cutoff.toml`). Validators could also vote at the cutoffs of uncommitted blocks. That was not built:
  a sealed auction that no bidder could see would then close without bids, instead of being extended.
- **One Byzantine leader in a recovery** over the longest links. `chaos-seed-9200231.toml` fails 9 of seeds 1 to 40, each with a liar as leader, and two with several. `chaos-seed-170.toml` fails none.

## Seeds that guided no fix

After these changes, 537 seeds of `chaos.toml` ran from 2001000, and 515 of `chaos-recovery-leaders.toml` from 2101000. No check of block time or inclusion failed.

| Seed | Violation | On 044a07f7, with later changes to views |
| --- | --- | --- |
| 2001274 | A recovery of 2.1 s without liars. The new leader's disk stalls | Fails |
| 2001412 | A recovery of 3.3 s with successive Byzantine leaders | Passes |
| 2001450 | The chain's first commit takes 3.7 s, against a limit of 3.5 | Passes |
| 2101164 | The chain's first commit takes 2.4 s | Passes |

In the last two, one honest validator requests the next view while the links are still being set up, and the liars' requests then depose an honest leader. That cause is not fixed.

On 27ee4411, seeds 20000000 to 20000999 ran for each file. The next thousand was stopped unfinished, for lack of CPU time. None of these is traced.

| File | Seed | Violation |
| --- | --- | --- |
| `chaos.toml` | 20000027 | A recovery of 2,009 ms |
| | 20000595 | `bounded_influence`: block 16 skips a close that had a quorum |
| | 20001054 | A recovery of 2,194 ms |
| `chaos-recovery-leaders.toml` | 20000795 | `fair_capacity`: a pause of 2,431 ms |
| | 20001054 | A recovery of 2,044 ms |

## Four of 1,000 seeds from 410000000

| Seed | Recovery, ms | Traced cause | After the fixes |
| --- | --- | --- | --- |
| 410000034 | 2,093 | [An unreachable leader kept its view](bug-hidden-outage-keeps-deadlines.md), and two clocks took 0.7 to 0.9 s to align | 2,120. The view change is 0.6 s earlier, but split requests now give a Byzantine leader a view |
| 410000054 | 2,303 | [A leader that received nothing](bug-one-way-cuts-keep-leader.md), without liars | 1,355 |
| 410000132 | 1,315 | It no longer failed | 1,269 |
| 410000164 | 2,310 | A silent Byzantine leader | 1,956 |

Of 194 seeds from 520000000 on, which guided no fix, none had a violation. That is too few to show a change of a rate of 0.4%.
`chaos-successive-fetch-timeouts.toml` missed `recovery` in about 2% of its seeds, and now in none of 227. Its failing seed 45 had a Byzantine leader at a cutoff.

## Fourteen of 5,000 seeds from 640000000

The seeds of `chaos.toml` ran on a build with 5d74df7f, and guided no fix. No seed violated durability, agreement or the accuracy of block time.
4,187 had a recovery. The longest of each seed, less the allowances for injected delays, was 387 ms at p50, 955 at p90, 1,565 at p99 and 2,286 at p99.9.

All 14 fail with the same figures on 88b028aa, the parent of that change, and after 925fdaf4.
Nine pass on 0.5.0. That shows no regression by itself, because other traffic gives a seed another course,
and 0.5.0 has not run the 5,000 seeds. Times are in ms, and seeds omit their prefix 64000.

| Seed | Violation | On 0.5.0 | Byzantine leaders | At fault | Cause |
| --- | --- | --- | --- | --- | --- |
| 1458 | `timely_inclusion`: one accepted bid is late | Passes | 4 | Product | [A creation is delayed past its cutoff](bug-silent-leaders-delay-creation.md) |
| 4423 | `timely_inclusion`: three refused bids are late | Fails | 0 | Product | Disks stall after a restart |
| 0108 | `recovery`, 3,022 | Fails, 3,011 | 2 | Product | A timeout per leader |
| 1943 | `recovery`, 2,469 | 1,978 | 3 | Product | The same |
| 2420 | `recovery`, 2,155 | 813 | 2 | Product | The same |
| 2806 | `recovery`, 2,638 of 2,452 | Passes | 3 | Product | The same |
| 3798 | `recovery`, 2,286 | Fails, 2,049 | 2 | Product | The same |
| 1383 | `recovery`, 2,208 | 1,652 | 1 | Product | With a pending cutoff, its view lasts 1.4 s |
| 4847 | `recovery`, 2,003 | 1,359 | 1 | Product | With a pending cutoff, its view lasts 1.2 s |
| 2154 | `recovery`, 2,009 | 1,150 | 1 | Product | After a restart of all, its view lasts until 1.2 s. Split requests then end the next view within 0.4 s |
| 1953 | `recovery`, 3,457 of 2,887 | Fails, 3,846 | 1 | Product | The link delay rises, and its view lasts 2.3 s |
| 2825 | `fair_capacity`: the first commit takes 2,267 | Passes | 0 | Product | View requests during the start |
| 0811 | `recovery`, 4,912 | Fails, 4,932 | 0 | Checker | No allowance for slow disks |
| 2573 | `bounded_influence` | Passes | 0 | Checker | Cutoff votes count as time votes |

The two false alarms of the checker [are fixed](bug-checker-false-alarms.md), and so is [1458](bug-silent-leaders-delay-creation.md). 4423 had [an attempt](bug-stalled-disks-after-restart-refuse-bids.md). `tests/simulate.rs` has an expected failure for each cause in the product that is still open.

- **1458.** Four leaders in a row hide batches and commit nothing for 5.7 s, without an outage. The notice is 3 s, so nobody votes at the cutoff, and its close is `missed`.
  With a notice of 6 s the pause is as long, and no bid is late.
- **4423.** All validators restart 8 s before a sealed cutoff. From 2.6 s before it, their log syncs take 1.9 s. All five honest ones refuse three timely bids, and the close is `partial`.
  By the code, they have no durable slot left, because a validator has no extended bid slots [for 31 s after a restart](../docs/capacity.md#bids). Without the kills, or without the stall, no bid is refused.
  The documented guarantee covers only accepted bids, but the checker also counts a bid's arrival.
- **1953.** Most links gain 241 ms, and the next leader is silent. No honest validator's commit timeout expires in 2 s. The view ends only because the leader loses its quorum while connections are replaced.
  Without the delays the longest recovery is 490 ms, and with a leader that proposes it is 138. The delay is probably taken for a queue, and the overload adds 2 s. No log confirms that, or shows why the connections are replaced.
- **2825.** Seven validators without liars start on links with round trips of 325 ms and 1% loss in bursts. While the links come up, single validators request later views, and those requests are permanent.
  They add up to end two views of honest leaders, the second after its proposals.
- **0811.** Log syncs take 1.3 s, so the limit should be over 7 s. A validator loses its stake during the wait. The checker then looks for a quorum of the new stakes among the members of the wait's start,
  finds none, and allows 0 ms (`compute_injected_wait_ms`). Without the stake change, commits pause for the same 2.9 s and the seed passes.
- **2573.** A leader proposes a creation and loses its disk. The next leader's block is dated 3 ms too late for the notice of 2 s, so that auction never exists.
  Five validators still cast [cutoff votes](../docs/cutoffs.md#votes-without-a-quorum) at its close, without time votes, and `check_skipped_close` counts them. Seeds 49 and 158 of `chaos-seed-9200231.toml` show the same violation.
