# Deadlines in a recovery

[A deadline for each proposal](chaos-causes.md) bounded only a leader that proposes nothing. All figures here are simulated.

## Changes

| Problem | Change | Effect |
| --- | --- | --- |
| A leader that equivocates, or sends its proposals to just over `f` honest stake, kept the whole commit timeout | Each commit is due 425 ms and one round trip after a proposal or the previous commit | `selective-leader-after-outage.toml`: 3,061 ms without it, and at most 1,938 in 40 seeds with it |
| Honest leaders that had failed for lack of a voter made the later liars' timeouts grow, and one liar led twice | Only runs of failures that every ready voter attended count. The latest `f` stake of failed leaders stays avoided | Chaos seed 900016: 9.4 s to 4.2 s, of which injected waits explain 2.2. Not measured alone |
| A distant validator waited up to 570 ms for a proposal | 425 ms for all round trips up to 350 ms | About 50 ms with one silent leader and a cutoff. Not measured alone |
| A configuration that committed in the backlog replaced the recovery leader by a liar | The first recovery leader starts each later configuration | Seen in two chaos traces. Only a unit test shows the change |
| Near liars that cast no votes halved the round trip in the commit timeout | It counts only those that voted for the last block | Seed 5 of `hidden-batches-in-backlog.toml` lost two honest leaders that way |

Keeping a view for 425 ms after a late proposal was built and removed. Validators got that proposal at different times, entered the next view up to 440 ms apart,
and so replaced its honest leader. Seed 6 of `hidden-batches-in-backlog.toml` took 2,776 ms with it.

The first commit deadline restarted whenever a peer's status was behind, as it is after every commit. That took 2,259 ms.
A status broadcast on becoming ready gained nothing in 32 directed scenarios, and was removed in "Keep a view for the votes on a late proposal".
The next leader also prefetches before its view starts, which gained at most 50 ms there.

188 small chaos seeds with equivocating liars had the same median and p99 before and after, about 500 and 1,724 ms. One now takes 2,382 ms, with two liars in a row.

## 64 validators at 40,000 tx/s, with 21 liars

| Leaders | Recovery |
| --- | --- |
| An honest, distant recovery leader, across a cutoff; three orders | 811, 810 and 814 ms |
| 21 silent leaders in a row that voted until the outage | 13,294 ms. A view took 593 ms on average, and 579 to 611 ms from one first entry to the next |

## What no deadline fixes

[No protocol](bug-successive-byzantine-leaders.md#no-protocol-meets-2-s-against-11-or-more-liars) meets 2 s against every order of 21 liars. With one leader per view, a single liar can suffice.
In `chaos-seed-9200231.toml` a bare quorum restarts in two regions that are 165 ms apart, with a cutoff pending:

| Step | Seconds |
| --- | --- |
| Sessions, clocks, and hearing that the others are ready | 0.8 |
| What an honest leader may need: a vote and the proposal, and one fetch for the cutoff | 0.43 to 0.75 |
| The requests, the `NewView`, the proposal and two rounds of votes | 0.83 |

A shorter deadline would replace honest leaders, and a liar follows in up to a third of those cases. Seeds 1 to 40 miss 2 s eight times instead of ten, by up to 551 ms with one liar.
This is a limit of the design, and no proof for other protocols.

| Not built | Reason |
| --- | --- |
| A `NewView` with the request, as in PBFT | It saves 165 ms, but a lone requester could not vote until the next view change |
| Signed proposals as evidence of equivocation | A selective leader does the same harm without any |
| Two leaders at once after an outage | It needs new voting rules. One honest recovery leader has the same effect |

## Clients under a cutoff attack

In `scenarios/cutoff-attack-delayed.toml`, delayed blocks raised the clients' proof timeout to 1.8 s, and a canary stayed with its validator until it was 2 s old. The second copy then needed up to 1.1 s.
A transaction that a newer one has overtaken now times out after 1 s and is no canary, and a canary leaves after 1.5 s. None of this applies under overload.
The slowest transaction took 3,133 ms at first, 2,941 ms with the new fetches alone, and 2,717 ms with these. Each figure is one run.

With them, the slowest transaction took 2,230 ms in `cutoff-attack-paused`, 2,364 in its variant with later readings, 2,640 with packet loss and 2,668 in `cutoff-attack-untimely`. None was uncertified.
The other nine attack files were not run to their end on 64 validators. These runs and the two recoveries above preceded the commit timeout's change to the voters' round trip.

## Byzantine leaders with the default settings (open)

[Starting these deadlines when a voter returns](bug-hidden-outage-keeps-deadlines.md) cut `chaos-seed-9200231.toml` with 64 validators from 3,980 to 2,809 ms, with two silent leaders. With its own 8 validators, 5 of seeds 1 to 24 still miss the 2 s,
by up to 528 ms. Each of the four that were traced has a silent leader and a pending cutoff. An earlier build missed 2 of 24, so the rate is not shown to have changed.

Two more options were rejected by reasoning, and not built.

| Option | Reason |
| --- | --- |
| A `NewView` with the request | A follower can see the quorum of requests one delay before the leader does, so no liar's deadline could be shorter. It saves one delay in the last view only, and each premature request removes a voter from a bare quorum |
| Recovery leaders by default | They help only if one is honest. A list that the product chooses is public, so the liars can be those validators |
