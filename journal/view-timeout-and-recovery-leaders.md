# The cost of Byzantine leaders

## Problem

Commits must resume within 2 s, and [Byzantine leaders in a row](bug-successive-byzantine-leaders.md) each cost a timeout. From the fifth failed view on, that timeout grew by half.
In `scenarios/silent-leaders-21.toml`, release 0.4.0 spent 0.8 s on each of the first five silent leaders, and then 1.2, 1.9, 2.9, 4.4, 6.7 and 10.1 s. We stopped that run in the twelfth view, after 31 s.

All figures are from the simulator, on the reference topology at a light load.

## Changes

| Change | Gain |
| --- | --- |
| The timeout grows only once leaders with more than `f` stake have failed | No view of that scenario has a grown timeout. With three liars in a row it gains nothing |
| A new leader's first proposal is due after 425 ms, with a timer instead of the 50 ms tick | 593 ms per silent leader instead of 780, as the mean of 20; the longest took 600. The shorter deadline alone takes `successive-byzantine-leaders.toml` from 3,205, 3,199 and 2,418 ms to 2,941, 2,931 and 2,272 |
| `recovery_leaders` | The same scenario recovers in 687 to 700 ms over six seeds. With 64 validators and 21 liars, `scenarios/recovery-leaders.toml` takes 745 ms |
| After a failure, leaders whose term failed in the last hour are avoided | Only a unit test shows it. It was not measured alone |

The 21 silent leaders now take 12.6 s together. The first of them, whose view dates from before the quorum, still costs 0.8 s.

**425 ms** is a long round trip of 350 ms and 75 ms for a sync. The farthest validator's `NewView` and the proposal each take up to 162 ms. A central validator's own round trips are shorter than
that path, so a multiple of them would be either too short for it or too long for a distant one. The requests for the next view take the other 168 ms.

**An honest leader can need longer.** In two traced chaos seeds its first proposal took 620 to 670 ms, with a cutoff pending. So the earlier deadline does not apply then,
nor in the view in which a quorum returns, nor once a proposal has arrived after its deadline. A liar can cause the last case, and its silent successors then cost 780 ms again.

**Recovery leaders own the even views.** The leader of a view must follow from its number, and validators already skip views. So the rest is local policy, and the voting rules are unchanged.

- After an outage validators request that view at once. Waiting for the old leader cost 1.3 s in the scenario above. An honest old leader is replaced too.
- The liars and one honest request make others echo any view that the request skips. A stalled validator therefore echoes no view below the first recovery leader's.

## Not built

| Option | Reason |
| --- | --- |
| A short deadline for the `StartView` only | A liar sends that and nothing else, as the simulator's does |
| Prefer only leaders with a timely term on record | A restarted validator has no record and would request other views. With terms of 10 minutes, few validators have one |
| Avoid every leader that has failed | After some outages only liars would remain. The list is ignored once it exceeds `f` stake |

## Costs and open cases

- A timeout that is too short for every leader, for a cause that nobody measures, first grows after 22 views of 64 validators instead of 4.
- A validator that returns from a pause into a stall can request a recovery leader alone. The liars can use that request to end one view.
- Seeds 5000 to 5299 of `chaos.toml` had 3 failures on release 0.4.0, and 5 with these changes, [the rule of one probe](bug-alternating-one-way-partitions.md) and the two syncs per log entry. The longest recovery fell from 2,903 to 1,658 ms.
  Four of the five violate `median_accuracy`, against two. In the fifth, a validator never repeated its request for a batch of its next block, while it retried a cutoff's unserved batches for 100 s. That was not traced further.
- With the first three validators as recovery leaders, honest or not, 3 of 120 seeds violated `median_accuracy`, and none `recovery`.

## The slowest request of a failover

`scenarios/leader-failure.toml` missed its 1.2 s with a commit gap of only 532 ms. The sends of every slow transaction showed two causes, neither in the view change.

| Cause | Change | Slowest request, ms |
| --- | --- | --- |
| A partitioned leader kept accepting for 650 ms, until its peers were unreachable | It refuses after 400 ms in which it hears at most `f` stake | 1,320 to 1,170 on 16 validators; unchanged on 64 |
| One transaction timed out just as its validator froze, and stayed there as the client's canary | The client probes that validator, and resends the canary if it is silent | 1,248 to 968; in `region-failure.toml`, 1,345 to 1,146 |
