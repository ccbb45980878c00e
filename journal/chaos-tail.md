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
