# Votes without a quorum left four gaps

**Found by** two independent model testers, on processes, after [validators began to vote at a final cutoff without a quorum](../docs/cutoffs.md#votes-without-a-quorum).
In each, an accepted bid was late. None broke `timely_inclusion`, because the close was `degraded` or `missed`. Each was reproduced with four processes, and passes there with its fix.

## Validators accepted bids and then abstained

This was a regression: release 0.5.0 refused those bids. A validator abstained if it had listed a bid whose batch then expired, to leave room for a pinned close. It kept accepting bids.
A one-way partition just after a bid triggered that, and so did any bid for a later cutoff, even an hour away. Validators that had never received the expired batch did vote, and their block passed the pinned close.

**Cause.** The leader built pinned closes only before a `missed` close. The block rule never required that.

**Fix.** The abstention is gone. Once the leader holds a cutoff's block in full, it looks for a pinned close with a bid that this block lacks, and builds that first (`defer_to_pinned_closes`).
Without such a close it sends the same messages as before.

**Not chosen.** Refusing bids while a validator would abstain: at the admission it cannot know whether a repetition will arrive, or whether its peers will abstain.
A tester proposed to ignore cutoffs over 30 s later, which leaves the bug for nearer ones.

**Tests.** `bid-after-quorum-loss-pinned-before-cutoff.toml` had three late bids, and `bid-after-half-pause-pinned-before-cutoff.toml` is the same with half of the stake paused.
The one-way partition did not reproduce in the simulator, whose clients also send each bid to the other side.

Two checks described the old mechanism. `bid-after-quorum-loss-later-cutoff.toml` required a `missed` close, and now requires none and every validator unconfirmed.
`median_accuracy` accepted a minority's pinned block only before a `missed` close, and now also before a minority's cutoff block.

**Cost.** One outage can now have both blocks that are dated before the median reading. A leader that lacks a pinned close's batch fetches it before the cutoff's block.

## The last cutoff of an extended auction was not final

**Cause.** `Market::is_cutoff_final` was false for 576 blocks after any counted miss. But a miss repeats an extension only if the block that set the cutoff, or the one that misses it, can be in a backlog.

**Fix.** For a committed cutoff only the first counts, because time votes stop without a quorum. In the last 64 of those blocks the cutoff is final too, because the miss is at a later height than the vote.

**Tests.** `bid-after-half-crashes-last-extension.toml`, and `cutoff_is_final_only_if_a_miss_would_close_its_auction`, which now also executes the miss.

**Cost.** In those 64 blocks, or if the outage begins within two block intervals of the cutoff, a vote can close an auction that a miss would have extended beyond its terms.

## An uncommitted cutoff at a regular close got no vote

**Cause.** `handle_close` cast either the time vote or the cutoff vote. **Fix.** It casts both. **Test.** `creation-commits-after-cutoff-at-regular-close.toml`, whose close was `missed`.

## The clock's holdover ended before the vote

This was a regression too. A validator with an undisciplined source signs nothing after 10 s without a quorum, but accepted bids for any later cutoff.

**Fix.** Without a quorum it refuses a bid whose cutoff is beyond its holdover. Signing for longer would let liars convict it of skew.

**Test.** `bid-after-half-crashes-undisciplined-clocks.toml` had two accepted bids late, and now has two refused.

**Cost.** The client must resend such a bid when the quorum returns, as with 0.5.0. A bid is still late if a disciplined validator accepted it, and its peers stop signing.

**Still open.** A bid that is accepted just before half of the stake crashes is in no time vote, so it needs the cutoff vote. It is late if the holdover ends first.
Refusal cannot help, because the outage is unknown at the admission, and a longer holdover was not tried. `bid-before-holdover-ends.toml` is expected to fail.
