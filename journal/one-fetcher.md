# One fetcher

## Problem

Batches had a fetcher with per-request deadlines, a second one for work stealing, a list of outstanding copies and a table of transfer times. Blocks had a third, with its own
fan-out and timeouts, which sent whole ranges to up to 24 peers. Blocks and batches share a stream, but neither counted the other's bytes.

## Design

A source answers in order, so the fetcher keeps one queue per source for both kinds. A request times out when its source stops delivering, and occupies the window afterwards.
Work stealing is one rule of the choice of sources. Blocks are items like batches: they arrive from all holders, and wait unverified until their parents and epochs have.

The code is not clearly shorter. The policy is written once, but reordering blocks and naming each kind's holders take most of what that saves.
The leader's requests for cutoff votes stay in `dalton-closes`: only the reporter can answer one, so there is no source or window to choose.

## Results

Simulated, in seconds. Other changes landed between the two builds.

| Scenario, seeds | Before | After |
| --- | --- | --- |
| `quorum-needs-validator-that-missed-updates`, 64 validators, one run | 3.5, as recorded earlier | 1.1 |
| `quorum-needs-distant-validator-after-slow-links`, 1 to 12 | Median 2.3, ten over 2 s | 1.5, one |
| `single-holder-batches`, 1 to 4 | 1.04-1.16 | 0.84-1.04 |
| `single-holder-distant-cutoff`, 1 to 16 | Two over 2 s | One |
| `catch-up-spare-bandwidth-4-mbit`, 2 to 13 | 1.8-4.5, median 2.5 | 1.7-4.7, median 2.5 |

## What each change gained

| Change | Effect alone |
| --- | --- |
| All batches get the first priority while the quorum waits | The distant validator exceeded 2 s in two seeds instead of six |
| An announcer takes over at once, and withheld batches are not hedged | `single-holder-batches` from 1.7 s to 1.2 s. Everyone had queued 8 MiB at the one holder |
| The batches' owners do not count as announcers, and another takes over 128 KiB before its first answer | `single-holder-distant-cutoff` exceeded 2 s in one seed instead of six |
| During a pause, a request continues beyond the source's advertised height | Without it, a block that one validator had committed reached the others about 0.3 s later |
| The quorum counts as waiting only if one is reachable | Without it, a restarted validator requested its whole backlog before it had heard all peers |

Stealing for every urgent batch lost: on one shared link it requested 7 to 13 of 200 batches twice.

## Open

The 4 Mbit/s catch-up did not improve. In a traced seed no request timed out, and the validator gained about two blocks per second, so the links are [the limit](bug-catch-up-on-loaded-links.md).
Its first batch request followed its connection by 0.7 s, of which the first blocks took 0.5 s, probably behind resent batches.
With an intermediate build, 1 of 52 seeds skipped a close when the stopped validator returned and a vote was delayed (`bounded_influence`). None did before.

## Sources outside the validator set

The first version sized its table of sources by the validator's own set. A validator whose peers had all been replaced then asked nobody, and waited 53 s for the next snapshot.
Its membership test could pass that way, and showed the defect only through a lookup that raced the repair of the history. The test now has no snapshot, and takes 8 s instead of 58.
