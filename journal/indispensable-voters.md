# False skips and deposed honest leaders

These are the traces of the [five failing chaos seeds](chaos-tail.md#seeds-that-guided-no-fix), and of some marked scenarios. All figures are simulated. Unless stated, each change was switched off alone in one build.

**Only the first section's change is in the product.** With the others, `chaos-seed-310000533.toml` recovered in 2,002 ms, against a limit of 2,000.
In a build that also had the failed attempt, `backlog-after-heavy-loss.toml` failed with 50 ms blocks. Neither is traced.

## A skipped close that had a quorum

In seed 20000595, liars gave the honest validators different batches for the same slots. Each honest vote then listed more unknown ids than the leader's budget, and an inquiry took it for invalid. The closes were skipped, and their transfers got a later time.

The limit per vote is now what a minimal quorum can fit into a proposal. `equivocated-ids-in-honest-votes.toml` failed 13 of 30 seeds before, and none with all changes below.
With very uneven stakes among about 64 validators or more, an honest vote can still exceed that limit in theory.

## Cutoff votes after a restart

In seed 20000795, three honest leaders lost their views while they fetched the votes of restarted validators, and then those votes' ids. The deadline allows one round trip.

| `distant-holders-of-cutoff-votes.toml`, 12 seeds | Mean recovery, ms | Longest |
| --- | --- | --- |
| Neither change | 898 | 3,353 |
| Votes carry their ids | 898 | 3,353 |
| Reporters send a restarted leader the votes unasked | 898 | 3,353 |
| Both | 589 | 1,371 |

In seed 20001054 of `chaos.toml`, the source of the leader's fetch allowed only the round trip to its own quorum, 215 ms of 325. It now allows that to the leader. The recovery fell from 2,194 to 1,928 ms with these three changes.
This one has no measured gain alone, because the seed diverged without it, and a Byzantine leader gains the same allowance.

## A quorum that needs everyone

If the other reachable validators are no quorum, a Byzantine leader can halt its successors too, so early deadlines only depose honest ones. Such a leader now gets the commit timeout. For the same reason, an inquiry waits 2 s longer for voters that the quorum needs.

| `bare-quorum-loss-bursts.toml`, seeds 1 to 10 | Failed | Mean and longest gap, ms | Skipped closes |
| --- | --- | --- | --- |
| Neither change | 6 | 2,718; 5,476 | 1 |
| The inquiry alone | 7 | 3,212; 5,487 | 3 |
| The leader alone | 2 | 1,566; 2,606 | 1 |
| Both | 2 | 1,470; 2,606 | 0 |

Ten seeds do not show a gain of the longer inquiry.

## Candidates that seemed to lag

A backlog commits 40 blocks between two statuses, so validators passed over different candidates. A prepare vote now shows that one is current.
In three seeds of `single-holder-batches.toml` with 50 ms blocks, the view changes fell from 7 to 3. Its mark stays: the first follows a fetch of 17 MB.

## A failed attempt

"Vote at one more close after the quorum is lost" kept validators flushing and voting for 250 ms and one interval. `bid-after-half-crashes.toml` then lost its accepted bid in 0 of 6 seeds instead of 6.
But the gap of `quorum-paused-without-detected-outage.toml` rose from 950 to 3,051 ms, the mean of 12 seeds, so it was reverted. The next attempt should apply only while a bid for an unextendable auction is in no vote.

## What remains

| Case | Cause |
| --- | --- |
| Seed 20000027, 2,010 ms | [One Byzantine leader](recovery-deadlines.md#what-no-deadline-fixes) after a distant quorum's restart |
| Seed 20001054 with recovery leaders, 2,044 ms before and 2,155 after | The leader's one fetch, over 325 ms with 4% loss, is unanswered at its deadline |
| `hidden-batches-in-backlog` with 50 ms blocks | About 190 blocks drain through a pipeline of 64, which the proof format limits |
| `lossy-leader-link-six-regions` with 64 | The delayed links cause a handover, and three more views follow at once. The packet loss causes none |
| `chaos-seed-9200231` with 64 | Three views fail in a row, and each cutoff certificate takes about 600 ms |
