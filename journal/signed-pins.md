# Signed pins

## Problem

[Pinned closes](chaos-causes.md#pinned-votes) caused the largest errors of block time in the chaos seeds: 1.3 to 5.2 s, in 7 of 3,100 seeds with 4 to 7 validators. Five of those were traced. All figures are simulated.

- The block rule checked no pin. After any outage, with a cutoff between two readings, `f` liars and one old honest vote could date a block before the outage.
- A validator pinned for any bid in its pool, and the leader built every pinned close. Most of those blocks held no bid.

## Options

| Option | Outcome |
| --- | --- |
| Delete the pins | Not built. It ends the error, but `bid-after-quorum-loss.toml` loses its bids, which is worse than an inexact time |
| Pin only if the block has the median although `f` of its voters lie | Not built. That is about a quorum once everyone has returned |
| Voters refuse a pinned block unless they have heard the pins | Not built. Liars could show theirs only to an honest leader, and cost it the view |
| **Sign the pins, and build only the blocks that add a bid** | Chosen |

## Changes

| Change | Effect |
| --- | --- |
| The proposal holds pins of more than `f` stake | The close model's accuracy property now also covers blocks that only the liar has pinned. It fails under the old rule, which is the planted defect `LiarsAlonePin` |
| A pin needs a vote that lists the bid, and the leader passes a close that adds none | One of the 7 seeds still has such an error. Any change of a message also changes a seed's schedule, so part of that is chance |
| A pinned close needs `S - 2f` stake, like a cutoff's block, and not most of the reachable stake | `bid-after-majority-pause`: no late bid in 8 seeds, against 16 |
| A reconnected leader that sees a pin waits for everyone's votes, at most 350 ms | `bid-after-leader-partition`: no late bid in 8 seeds, against 9. The recovery stays at 407 ms |

That wait first began with the cutoff's certificate. It saved no bid and cost 230 ms, because the leader had already built the closes from the first quorum.

If `S = 3f + 3`, votes of `f + 2` stake could give a pinned block before, in a bare quorum. They no longer do.

## The check

The [proof for a cutoff's block](bug-minority-dates-blocks.md#a-cutoffs-block) holds for any close with votes of `S - 2f` stake, if no later block can count its bid.
So `median_accuracy` compares a block with the honest readings at its own close if all of these hold:

- It has punctual votes of `S - 2f` stake for that close, and at most half of the honest stake cast one.
- It counts a bid as in time.
- The next auction's close is `missed`.

The checker reads no pin. `minority_block_count` reports those blocks, and `time_error_max_ms` keeps their whole error.

## What remains

`bid-after-half-crashes.toml` still loses its bids, because [no vote lists them](bug-abandoned-closes-drop-bid.md).
With an honest pin, a Byzantine leader can build a pinned block without the bid. The checker reports that as a violation.
