# Recovery time

## Problem

Six of 10,000 chaos seeds missed the 2 s, and fixing those six had only moved the misses to other seeds. We added
`recovery_net_max_ms` to the report, and read the timelines of the slowest seeds instead of only the failing ones.

On the longest link a hop takes 162 ms. A link needs up to 100 ms and five hops, the clock two more, a time vote one, and a
commit two or three. That is about 1.8 s before any fetch, wait or second view change.

## Changes

The set is the 330 slowest of seeds 0 to 3,999 before the changes, and seven known slow seeds. It was chosen on the old code,
so any change of timing improves it somewhat by chance. Changes in one row were built together.

| Change | Over 1.5 s | Over 1.8 s | Over 2 s |
| --- | --- | --- | --- |
| None | 58 | 11 | 6 |
| The five shortenings in [chaos-testing.md](chaos-testing.md), with the later-view rule limited to two view changes in a row; a peer that has just connected is a usable leader; view 1 needs no `NewView` round and gets time votes early; a shorter timeout for a view's first proposal | 39 | 8 | 2 |
| A restarted leader resigns in its first status; the sender of the `Rejoin` that ended an epoch counts as a voter | 35 | 7 | 2 |
| The leader forwards batches that a vote does not list; an owner resends recovered batches | 24 | 3 | 2 |
| The wait for resent votes does not restart when the leader's clock aligns | 25 | 3 | 1 |

Then, for single seeds: no wait for up to 128 unknown batches per vote (1248: 1.75 to 1.61 s), and no wait for a lower
median from votes that have arrived (25863: 2.32 to 1.97 s) or from validators that are not ready (25788: 2.02 to 1.90 s).
We first took those two for the junk wait, which is as long.

| Sweep | Over 1.5 s | Over 1.8 s | Over 2 s |
| --- | --- | --- | --- |
| Before, 0 to 3,999 | 1.33% | 0.18% | 3 |
| After, 30,000 to 39,999, on which nothing was tuned | 0.78% | 0.14% | 6 |
| With the simulator's redial, 50,000 to 53,999 | 0.68% | 0.08% | 1: seed 51292, 2.36 s, a view that timed out |

So the body moved and the far tail hardly did. The old code fails five of the six seeds of the second sweep too.

## The far tail

| Cause | Seeds | Remark |
| --- | --- | --- |
| The simulator fixes a handshake's end when it dials, so one that begins under a 1.4 s delay ends 7 s later | 8696, 22820, 24554, 36642, 38442, 39652, 39966 | The real dialer starts another attempt every 100 ms. No protocol can pass them. The simulator now models that, and all seven take at most 1.24 s. The sweep above predates this. |
| A leader in a 1.5 s sync, which the checker learns of only when it ends | 20336 | The guarantee assumes no slow disks, and the checker now counts that sync |
| A view change, then an epoch change whose first leader is unusable | 33894 | Fixed in the third round. The request for view 2 and its `NewView` round cost two hops |
| The 1 s wait of an uncertain clock alignment | 31468, and 246 of `chaos-sealing.toml` | Fixed in the third round |

We rejected entering a view as soon as its leader resigns: a lying leader could resign to some validators only, and leave
them in a view without a quorum.

## Silent leaders

A leader without a proposal times out after 250 ms plus two round trips, not 400 ms plus three. `recovery-21-liars.toml`,
seeds 1, 2 and 5, went from 1.18, 3.46 and 2.25 s to 1.16, 3.27 and 2.02 s. A certificate for the start block, which needs
no proposal, still gave the full timeout; without that, seed 2 takes 3.03 s.

## Two clock errors that the new seeds found

Both are in the old code too. In seeds 21065 and 31973 block time was 96 and 142 ms off for a second, after a restart from a
calibration that was stored during a source's step. A peer's claim that its source is disputed now counts only once it has
aligned, and a changed calibration is stored within 1 s, not 10 s.

## The third round

Each change came from the timeline of a failing or slow seed. Changes were built in groups, and any change of timing alters what a
seed does, so the figures show that a seed passes and not which change did it.

| Seeds | Cause | Change | After |
| --- | --- | --- | --- |
| 31468, 109353, 246 of `chaos-sealing.toml` | The alignment waited 1 s from its quorum for a validator that was down | The second runs from the dial, estimated as the latest over the answering peers, so liars can only extend it. A small source jump costs 400 ms. | 1.41, 1.76, 1.50 s |
| 33894 | The epoch's first leader was down | The first view is the first whose leader has a time vote in the ending block | 1.92 s |
| 51292 | Two validators of a bare quorum each had one link in TCP's backoff, and so no prepare certificate | A recovering leader relays its certificates | 0.94 s |
| 104569 | The near validators skipped the views of far ones that were still connecting, and three views followed each other | A peer is usable until its handshake is due. That first chose lagging leaders (105379: 1.76 to 1.93 s), so it excludes those. | 1.78 s |
| 100564 | Views were entered whose leader had already asked for a later one | They are skipped | Passes |
| 106733, 114594, 144755 | A commit of an old block made fetches lazy and narrow again, and a request on a new link kept the timeout of an unmeasured one | The second after a disruption counts as a pause; the timeout follows the measurement | 106733 passes; 144755 went from 3.08 to 2.08 s, still failing |
| 103384 | A restarted leader fetched a selectively sent batch | Voters forward batches to a leader that has just connected | 1.68 s |
| 128540 | Resent batches looked new, and each block waited 30 ms for attestations | The seal time decides | 1.81 s |
| 132409 | An epoch change in a recovery also changed to a better-placed leader | No placement with a backlog | 2.68 to 2.19 s, still failing |

For the epoch's start we rejected early requests for the next epoch, which save nothing in 33894, and early `NewView` messages, which
need a new log format. Entering a later view on one's own judgement could leave an honest validator alone in it.

| Code | Seeds, new each time | Over 1.5 s | Over 1.7 s | Failing |
| --- | --- | --- | --- | --- |
| Before | 100,000 to 109,999 | 68 | 23 | 5 on `recovery`, 1 on `time_accuracy` |
| Up to the first view | 120,000 to 129,999 | 54 | 14 | 2 on `recovery`, 1 on `timely_inclusion` |
| Up to the seal time | 130,000 to 139,999 | 75 | 15 | 1 on `recovery` |
| Up to placement | 140,000 to 149,999 | 80 | 20 | 2 on `recovery` |
| All | 150,000 to 159,999 | 86 | 15 | 2 on `recovery`: 157196 (2.08 s) and 158563 (2.12 s), diagnosed below |

The body of the distribution did not improve: it is the five hops of a link and the five of a commit. Three or four failures fewer in 10,000 are
near the noise of one sweep.

**Open.** In 115041, 115345, 126928, 132409 and 148915 an old block commits within the 2 s and ends its epoch, and the first block that closed after the
fault misses them by a round of votes. Only voting across an epoch's end would remove that. In 128118 liars that claim to be ready
let a view time out while a needed validator catches up. A reconnecting peer could postpone the timeout, but a lying leader would gain the same time.

**`quorum_required`, seed 33141.** Validators that had heard no quorum for 4 s signed commit votes. The guarantee forbids that
commit, so the system was wrong, and the check is unchanged: a commit vote now needs a reachable quorum. Of 220 random pairs of overlapping inbound
partitions on 7 validators, 7 violated the check before and after. In all 7 the first partition lasted 0.3 s, less than the failure detection.

**Two other failures.** Neither seed fails after an unrelated change of timing, so both causes are inferred from the logs and the code.
In 105178 the cap stayed lifted with accurate sources, and block time was 258 ms off. A baseline that improves during a source's step has that effect, as a
unit test shows, so it now keeps its drift. In 120316, on a local network with clocks 30 ms apart, a bid with a lead of 100 ms was late. The bid window
was one round trip, and now covers 60 ms of clock spread.

## The fourth round

| Seed | Cause | Change | Before, after |
| --- | --- | --- | --- |
| 3368 | The leader asked four peers for a batch, of which the two nearest that listed it were liars. The timeout, 800 ms, was that of a distant peer asked only as a hedge, and the retry went to no more peers than the first request. The view timed out. The liars' part is inferred from the sources in the log. | Only the holders and the leader set the time of the retry, and a hedged request doubles from its first timeout | 2.20, 1.48 s |
| 158563 | The next leader restarted 21 blocks behind. Its first block request went to the only connected peer, a liar, and it waited for that timeout for 325 ms after a quorum had connected. It proposed as its view timed out. | Such a request is repeated once a quorum is reachable | 2.12, 1.53 s |
| 1005727 | The link between the two validators of a bare quorum took 1.05 s, and the clocks 0.17 s. The first commit, at 1.55 s, was an old block that ended its epoch. | None: it is the open case above | 2.06 s |
| 1005685 | The leader's clock aligned only at 1.29 s, with disputed sources. The sources of 22 of 31 stake then stepped by 84 ms, 9 ms after the proposal of the block that ended the wait, and two needed voters took 0.34 s to align again. | None: a validator must not vote while its clock is in doubt | 2.09 s |
| 157196 | Three validators could not vote, so the quorum needed nearly all others. The leader lost its quorum 0.66 s after the partition ended, entered its view at 0.86 s and proposed only at 1.72 s, without a fetch. Probably its link to a needed validator, which found it unreachable, was dropped and dialed again; we did not confirm that. | None | 2.08 s |

With both changes, seeds 0 to 5,499 pass. Seeds 5,500 to 9,999 were not run in this round.

## The last sweep

On the final code seeds 0 to 9,999 pass. Seeds 2,000,000 to 2,009,999 had not been run before, and two miss `recovery`: 2000845 (2.14 s) and 2002138 (2.003 s). Neither
is diagnosed. The rate on new seeds fell from about 6 to about 2 in 10,000, and fixing single seeds no longer moves it. The worst case needs a shorter
serial path, such as a reconnection with one round trip fewer.

## On sessions that survive an outage

Each heuristic got a temporary switch: leader-sent certificates, forwarded batches, the wait for pending handshakes, provisional block requests, the searched first view of an
epoch, and three modes for the second after a disruption. The sweep used `chaos.toml` with 4 to 8 validators, 14 s and no sealing, which costs a fifth and has more bare quorums.

| Seeds 1,000 to 1,599 and 2,000 to 4,399 | Over 1 s | Over 1.25 s | Over 1.5 s | Longest |
| --- | --- | --- | --- | --- |
| All on | 52 | 18 | 7 | 1.85 s |
| All off | 47 | 13 | 3 | 1.71 s |

Together they gained nothing, so they were not measured singly, and "Delete the recovery heuristics that QUIC makes unnecessary" removes them. The resend deadline of time votes and the
leader's second without blame for fetches were not switched, and stay.

**Epoch ends.** A `Rejoin` within 2 s of another gets `limit_exceeded` and is repeated, so those that waited share one epoch end. Deferring an applied one would have needed
new ledger state. Configuration updates are not coalesced: they need a quorum's approval.

**`quorum_required`, seed 3274.** One partition healed inside a pause, and validators that had been paused for 480 ms still counted as reachable. The system was changed: a commit vote needs
messages from a quorum within 250 ms, and since the quorum returned. No timeout closes that window entirely.

**Two changes of the `timely_inclusion` check.**

| Seeds | Case | Why the check was wrong |
| --- | --- | --- |
| 7001299, 7101665 | Restarts of 4 of 7 and 3 of 8 stake within a second before the cutoff, never all down at once | More than `f` was late, no quorum existed at the close, and the result says `missed`. The check counted a validator as late for 2 s after its fault, but tested the quorum per fault. |
| 4381, 5291, 6168 of the short variant | Byzantine leaders or entry validators delayed a creation with 3 s of notice | No validator knew the auction in time, or the ledger rejected it with a certificate. The bids are skipped only if the close is `missed` or `degraded`, or the creation was rejected. |

Seed 9000424 extended the second case to a creation that was rejected because a slow Byzantine leader had delayed the sealing key.

**With loss throughout the run**, which the 2 s limit does not excuse:

| Seed | Cause | Change | Before, after |
| --- | --- | --- | --- |
| 9000377 | A restart of all, a dead leader, a bare quorum over 325 ms, and probably two lost packets at a needed voter | No round of suspicions if nothing has committed since the quorum returned | 2.22, 2.12 s: still failing |
| 9000551 | A clock alignment of 1 s, then 850 ms for a batch whose holder was down | That timeout follows the measured round trip | 2.11, 1.86 s |
| 9200231 | Restarts in a bare quorum across a cutoff, with fetch timeouts at Byzantine sources | None | 2.21 s |

**The last sweep**, from 9,400,000, reached about 1,690 seeds, not the intended 100,000: a seed costs about 4 CPU seconds on the packet-level simulator. Four failed. The table has the first reading, and the next section the diagnoses.

| Seed | Result | Reading of the log |
| --- | --- | --- |
| 9401045 | Recovery of 3.63 s | A validator prepared an epoch's last block and restarted. Apparently only two validators had its vote and formed the certificate; a restarted validator does not resend it, and no child can follow, so the view timed out. The deleted leader-sent certificates would probably have covered this. Sending them for epoch-ending blocks is the next thing to try. |
| 9401520 | Recovery of 2.26 s | Not diagnosed |
| 9401161 | A timely bid was first accepted after the cutoff | Its entry validator had lost its stake 3 s earlier |
| 9401316 | A timely bid was first accepted 66 ms before the cutoff | Not diagnosed; the leader had been killed 1 s earlier |

## The failures of that sweep

| Seed | Cause | Change | Before, after |
| --- | --- | --- | --- |
| 9401045 | The voters held 21 of 29 stake, with a quorum of 20. Validator 3, with stake 2, prepared the epoch's last block and restarted. The votes to resend are in memory, so only the two validators that had not restarted formed the certificate. | A restarted validator signs its last prepare vote again | 3.63, 0.71 s |
| 9401161 | The client's first listed validator was a standby, which refuses every bid. The other two copies and the replacement went to the nearest validators, all Byzantine, and the next copy followed the proof timeout. | After the first listed validator refuses a bid as unavailable, the client sends it to more than `f` stake | Accepted 596 ms after the cutoff; passes |
| 9401316 | Also a standby. By the ranking, the other two recipients were Byzantine, and the replacement was suspended. The log shows only the response timeout of the latter. | The same | Accepted 66 ms before the cutoff; passes |

**The repeated vote.** We did not restore leader-sent certificates: they cost one more hop, and help only if the leader has the lost vote. The repetition has the
same target and a new timestamp, which is no evidence of a conflict. `restart-during-epoch-end.toml` went from 615 ms with a view timeout to 310 ms without.

**The bid's fanout.** Every validator refuses as unavailable while it has no quorum, so the extra copies may use only a third of the hedge burst. With 64 equal stakes a bid
needs 19 of them, so a client with a low rate covers two bids at once, and then one per 2 s. Further bids get one replacement, as before, and can still be late.
No honest validator had accepted either bid by the safe lead. The check is stricter than the guarantee here, because it counts the arrival at a standby. It is unchanged.

**Still failing**, with the same times before and after both changes:

| Seed | Recovery | Reading of the log |
| --- | --- | --- |
| 9401520 | 2.26 s | The leader of view 11 lacked batches of block 93, under `flooding_batches` and `selective_batches`. The others committed its start block, 97, after 0.68 s, but it never proposed, and the view timed out 1.2 s later. It requested one batch per round trip, each from 7 or 8 peers, and committed block 93 after 2.59 s. Probably the timeouts during the outage had raised each request's fan-out, so that the copies of one batch filled the limit of outstanding bytes; we did not confirm that. To try next: reset the failure counts when a quorum returns, or let a leader that cannot execute its start block resign. |
| 9000377 | 2.12 s | See above; not examined again |
| 9200231 | 2.21 s | See above; not examined again |
| 170 | 2.19 s, when the next fault removed the quorum | Newly found. The Byzantine leader resumed from a suspension behind an inbound partition. Its clock never aligned, and it found no quorum after 0.66 s, but it still sent messages. Only one validator requested a view change before the leader's sessions ended, after 1.49 s. The next leader proposed after 2.16 s. We did not find why no view timeout came first. |

With both changes, seeds 0 to 219 pass except 170. The 1,690 seeds were not run again.
