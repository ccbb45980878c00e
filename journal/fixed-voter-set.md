# Deriving blocks from a fixed voter set

## Idea

Time votes travel to the leader and then, in a proposal, to everyone. If they go to everyone and the voters are fixed in advance, each validator can derive the block and prepare one hop sooner.

By propagation alone, with 64 validators, p50 / p99 in ms:

| Leader, or centre of the set | With a proposal | Fixed set |
| --- | --- | --- |
| us-east | 396 / 530 | 384 / 508 |
| us-west | 414 / 539 | 388 / 504 |
| ap-northeast | 412 / 512 | 385 / 500 |

The gain is far less than a hop, because a well-placed leader lies nearly on the path between the voters and the rest.

## Prototype

"Prototype blocks that every validator derives from a fixed voter set" takes the parent's voters as the set. The leader proposes the same block, or another quorum 250 ms after the close.
"Remove the fixed voter set" removes it. These are single simulations of 22 validators at 600 tx/s, before batches were streamed.

| Case | With a proposal | Fixed set |
| --- | --- | --- |
| No fault | 405 / 538 | 396 / 515, with 13% more packets |
| 1% loss | 452 / 699 | 432 / 597 |
| One member's link to the leader is delayed for 0.4 s in every 3 s | 412 / 604 | 399 / 522 |
| One member pauses for 0.4 s in every 3 s | 415 / 605 | 430 / 651 |
| One member runs twice, and so signs two votes | 409 / 612 | Commits stop, and `fair_capacity` is violated |

Streaming and repair later gave 408 / 542 with 1% loss, so most of that row's gain is gone.

## Why it lost

I expected loss to hurt it, since every member is needed. Byzantine members decided instead. One that sends different votes, or its vote to only half, splits the prepare votes, and a validator
prepares once per height and view. So it forces a view change under an honest leader, and withholding leaves no evidence. A second prepare round per height would repair that, at the
price of a new safety argument and of a round that any member can trigger in every block, for 23 ms.
