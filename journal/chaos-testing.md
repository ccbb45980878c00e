# Chaos testing

## Problem

Consensus had run only under a few scripted faults. We needed to know whether the guarantees hold under any mix of
faults, and whether our checks would notice if they did not.

## Method

- **Swarm generation.** Each seed enables a random subset of the fault kinds, and draws them in bursts of up to four
  within 1.2 s. Two in five hit the leader, so a second fault usually lands in the view change that the first caused.
- **Votes are checked, not only commits.** A fork needs several coincidences; a vote that breaks a rule needs one. A
  block counts as certified once its honest commit votes plus all Byzantine stake are a quorum.
- **One process per seed**, because release builds abort on a panic. A seed costs about 0.3 CPU seconds.
- **Set changes** are stake changes, including to zero. Additions, removals and key rotations are tested only on real
  nodes: the simulator has one machine and one key per index.

## Results

| Sweep | Failing seeds |
| --- | --- |
| First, 0 to 199 | 9 |
| After the junk and pacemaker changes and check corrections 1 and 2, 0 to 1,499 | 7, of which 5 missed 2 s from the end of the fault |
| After check corrections 3 and 4, 0 to 2,999 | 8 |
| After the clock and fetch fixes (commit 1019b4d), 0 to 9,999 | 1: seed 216 |
| Commit c79514a, with other work merged and one more behaviour, which changes what each seed draws; 0 to 9,999 | 6. Seeds 2325, 8659 and 9021 pass after the last fix below; the range was not run again. |

No seed showed a fork, a conflicting vote, a lost transaction, a panic or a failure to converge. Every bug was in
liveness or in time.

## Bugs found

| Found by | Bug | Fix |
| --- | --- | --- |
| Review | 21 liars could put 7.9 MB of junk into a proposal, and 42 of 128 could put in 31 MB, which cannot be sent. Honest votes alone could reach 26 MB if liars gave each voter different batches. | The leader leaves out votes with junk, and honest votes have a limit that depends on the validator count |
| `junk-votes.toml`, seed 3 | The first fix preferred the earliest close, even if only junk gave it a quorum | A quorum without junk at a later close comes first |
| The same | Each new leader built its backlog from the first resent votes, the near liars' among them, and timed out sending 7 MB proposals: p99 6.2 s. We first blamed the previous bug alone. | Junk waits 350 ms after a view change or reconnection: p99 581 ms |
| Seed 41 | The commit deadline ran while the clock was not yet synchronized, so a restart caused a needless view change | It restarts on synchronization |
| Seed 78 | It also ran from the first reachable quorum, which can include validators that do not vote | It restarts for each peer that connects in the first second |
| Seed 155 | Withheld batches made a recovery take 9.7 s. The leader fetched one block at a time, asked the withholding owners first, and blamed peers that had never listed the batch. | The leader first tries a quorum that does not support the batch, and prefetches 16 blocks. Owners are asked last, the leader is asked after a failure, and only listers are blamed. |
| Seed 2561 | An unmeasured round trip counted as 2 s, so one fetch stalled a restarted validator for 4.3 s, and it accepted a bid without knowing the auction | The timeout assumes at most 350 ms |
| Seeds 931, 1079, 1822, 1986, 2506 | A stop of the monotonic clock under 50 ms was not a pause. Every peer's source then looked wrong, which lifted the cap: block time was off by up to 70 ms. Enforcing the cap at once did nothing, because it was already lifted. | A jump that breaks the cap is a pause, and the cap is stepped from 4 ms of excess, not 10 |
| Seed 2325 of c79514a | With short round trips, that fixed 350 ms used up most of the view timeout, and five honest leaders failed in a row | The wait is 50 ms plus two round trips, at most 350 ms |
| Review | The timeout grew from the second failed view, so each silent leader in a row cost half more than the last | It grows from the fifth |

## Review of the changed checks, and the second round

An engineer who had not written the four changes below reviewed them, and two others, against the guarantees.

| Change | Verdict |
| --- | --- |
| 1, `time_accuracy` | Kept. A source that is stepped out of 20 ms is inaccurate, sampled or not. The check also allows 10 s of settling, which the guarantee did not state; the docs now do. |
| 2, `timely_inclusion` | Too wide, and narrowed. A restart before the commit does end timeliness. But a step of 1 ms also counted, and a kill after the cutoff excused the bids that the validator had accepted even in a timely cluster. Now only a step of an inaccurate source counts, and only against the cluster's timeliness. |
| 3, `no_backdating` | Too wide, and narrowed. A step or slew re-dated 10 s of arrivals, also for blocks that had closed before it. No arrival is now dated before the first close that the stepped clock reaches. |
| 4, `recovery` | Reverted. The reconnection is our code and belongs to the 2 s. Any link that came up, even outside the quorum, also restarted the limit. |
| Influence and close spread leave out paused validators in timely blocks | Kept. A late validator is one of a timely cluster's `f`. It changes only the two figures: the check that block time is within 5 ms of a punctual quorum's close is untouched. |
| `recovery` ends at any commit if time votes went on during the stall | Kept. The guarantee is that commits resume, and retained closes must commit first. It promises no time for the backlog: one first new close took 2.5 s. After that first commit only the 20 s limit applies. |

Fixes, with what each did to the seeds that showed it. Later commits change what a seed does.

| Found by | Cause | Fix | Effect |
| --- | --- | --- | --- |
| Short partitions, 21 down | TCP's backoff outlasted the session, which was dialed again only after 1.5 s | Dial after 0.5 s of silence, and switch only if the session is still silent | 2.10 to 2.53 s before; 1.55 to 1.64 s with this and the fixes below |
| Seed 3069 | A source that stepped forward to the true time was taken for a suspension. From the log, the cap then stayed lifted by drift baselines taken during another source's 45 ms step. | A pause never claims a time beyond the cap ahead of the source. Drift toward agreement is no disagreement. | Passes |
| Seed 4830 | Our first version of that fix replaced the baseline, and so adopted one from during a step | The baseline stays | Passes |
| Seed 1690 | After a stop of 25 ms, too short for a pause, old samples showed drift and lifted the cap | A forward jump of over 5 ms discards the samples | Passes |
| Seed 673 | The leader had missed batches, so honest votes looked like junk, and it fetched only after the junk wait | It fetches during the wait | 2.21 to 1.90 s, built together with the next two |
| Seeds 78, 3944 | The commit deadline ran while a needed voter was reachable but not yet synchronized | It runs only while a quorum of voters is ready | Seed 78: 2.22 to 1.73 s |
| Seed 1340 | After source steps, a bare quorum waited 1 s to align a clock that had not moved | No wait if the clock, its source and the median agree | 2.40 to 1.43 s |
| Seeds 3503, 5997 | An epoch change or a voluntary handover fell into the recovery | View 1 is entered at once; no handover during a backlog | Seed 3503: 2.06 to 1.38 s; 5997 still failed |
| Seed 111 | Each block of a backlog waited 30 ms for attestations that were lost | Batches from before a view change or reconnection are verified at once | 2.06 to 1.82 s |

We did not let the simulated dialer connect half a round trip before the acceptor, as the real one does: that would
have passed seeds by changing the test. The simulator also starts no replacement when only the dialer's packets are
dropped, although real TCP then stalls in both directions.

A sweep, `dalton-bench simulate scenarios/chaos.toml --seeds 0..10000`, ran with all these fixes on top of ea880ad.
It took 8 min 37 s on 10 threads of a shared host, a pause of about a minute included. 8 seeds failed, all on
`recovery`, by 1 to 581 ms: 275, 541, 4160, 5459, 5711, 5793, 5997, 8696. With 5da5225, the longer wait for
a late median, only 0 to 149 were run. Seed 111 then takes 2.11 s: two epoch changes, and a 270 ms gap between
proposals that matches that wait.

That wait is useless when a majority of the stake is late, as after every outage, so it is now skipped then. At 4c5abc2
the sweep takes 76 s on 32 threads, and 6 seeds fail, all on `recovery`: 275, 541, 1559, 4160, 5711 and 8696.

Two further attempts were dropped. Leaving a view at once when the quorum needs a validator in a later view did not fix
seed 275, and the `validator` fuzz target showed that a liar's claim then causes endless view changes (24a2f10, removed
in 4c5abc2). Five small shortenings together (a corrected form of that rule, a `NewView` before the clock is
synchronized, an earlier fetch of the highest block, wider first batch requests, a timer for the junk wait) fixed five
of the six seeds, but 1012, 1866 and 9614 failed instead. They were not run on real nodes or the fuzzer, and not kept.

The work on the remaining misses is in [recovery-time.md](recovery-time.md), and that on memory and catch-up in
[resource-attacks.md](resource-attacks.md).

## Open

- A drift baseline that is first taken during a source's step can keep the cap lifted after the step is undone, if the
  step made the two sources look closer than they are.

## Checks that changed

As first written; the review above has their present state.

1. `time_accuracy` sampled the sources every 500 ms, and missed a step that was undone in between. Steps now count too.
2. `timely_inclusion` required timeliness only before the cutoff. Time votes are not synced, so a kill or clock step
   before the cutoff's block commits now also makes that validator untimely.
3. `no_backdating` dated an arrival by the clock before a backward step, and the vote by the clock after it. It now
   dates both by the clock that signed the vote. Its unit test delayed only the reading, which is such a step, and now
   delays the arrival too.
4. `recovery` in the simulator counts its 2 s from when the links carry messages again, as the guarantee says, and not
   from the end of the fault. **This one is weaker**, by the reconnection time: up to 0.9 s, or more with TCP's backoff.
   On the 325 ms link, reconnection, a view change and a commit take 1.9 s with no slack. `recovery_max_ms` still counts
   from the end of the fault, and the recovery scenarios bound it.

## Planted bugs

One at a time, with seeds from 0.

| Bug | First seed | Failing | Caught by |
| --- | --- | --- | --- |
| A vote is sent before its fsync | 2 | 9 of 30 | `durability`: an intact log lacks a sent vote |
| The new view starts from the lowest certificate | 50 | 5 of 150 | `agreement`: two commit certificates at one height |
| A prepare certificate commits | 0 | 30 of 30 | `durability`, and invalid proofs |
| A batch needs one stake unit less support | 25 | 1 of 30 | `no_backdating` |
| Duplicates are dropped before invalid batches | 46 | 5 of 150 | `timely_inclusion` |
| Followers accept a view start below the highest certificate | 111 | 1 of 150 | `agreement`: two commit certificates at one height |
| A validator votes at once after a wipe | 3 | 2 of 30 | `agreement`: a vote in an epoch whose log is lost |
| A quorum is one stake unit short | 14 | 3 of 30 | `quorum_required` |
| The median is one stake unit low | 114 | 1 of 150 | `honest_time_range` |

Chaos first missed two in 600 seeds. The stale view start was never followed by a rival block, so the behaviour now
proposes one. The wiped validator was stopped by the second defence, a peer that shows it its old vote, before it could
contradict itself, so the checker now rejects any vote in an epoch whose log was lost.

## With cutoff certificates, slots and token buckets

`chaos.toml` gained behaviours, packet loss and sealed probe bids, so its seeds draw other runs than before.

| Code | Seeds | Failures |
| --- | --- | --- |
| f77958f | 100,000 to 101,999 | Three validators that never caught up under a flood, fixed in c845d13. One recovery of 2.19 s. Two bids that were refused. |
| 8f0b491 | 5,000,000 to 5,004,999, which guided no fix | Recoveries of 2.02, 2.29 and 2.02 s (5002707, 5003403, 5004810), not diagnosed |

The two refused bids (101260, 101536) reached a validator that had no quorum, because peers were still reconnecting or
Byzantine twins had cut it off. The closes were `missed` and `degraded`. The guarantee covers accepted bids, but the
checker also judges a bid that merely arrived, and it was left that strict.

## One host

`reference.toml` failed on this 32-vCPU host with both releases, run alternately. They need about 27 cores for the validators alone.

| Code | Committed, tx/s | p99, s |
| --- | --- | --- |
| 0.2.0 | 35,400 and 39,700 | 25.9 and 14.2 |
| 8f0b491 | 27,600 and 31,600 | 28.7 and 29.0 |

The new code is worse there. Batch signatures and the lower burst capacity, which slows the drain of a backlog, are the
suspects. Neither was measured by itself.
