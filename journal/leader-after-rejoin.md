# The leader after a Rejoin

A `Rejoin` ends the epoch, and the leader order depended on the epoch. In `repeated-rejoin.toml`, 5 of 16 validators repeated it until
one of them led, and made 15,986 of 16,000 proposals.

| Option | Outcome |
| --- | --- |
| Draw the first leader from block time | Rejected by reasoning: a `Rejoin` would restore a deposed leader. |
| Name the proposer in the block | It changes a stored format for a rare event. |
| Start at the first view whose leader is the previous one | Rejected by reasoning: validators with certificates from different views can pick unrelated views, and a minority in the later one stops voting. |
| Draw by configuration number, and continue the view, the requests and the term | Chosen: 8,001 of 16,000 proposals, which is two of four terms, over 35 epoch changes. |

The chosen option first failed a chaos seed with a recovery of 2,307 ms. Restarted validators knew only the view of the commit certificate,
the leader had continued a later one, and they ignored its start, which has no quorum. The leader now repeats the start and its
proposals once to each validator whose `NewView` arrives afterwards.
