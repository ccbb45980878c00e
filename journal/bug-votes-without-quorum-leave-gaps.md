# Votes without a quorum leave three gaps

**Found by** an independent model tester, on processes, after [validators began to vote at a final cutoff without a quorum](../docs/cutoffs.md#votes-without-a-quorum). The causes come from reading and from the controls.
**All three are open, and have no attempt and no test yet.** None breaks `timely_inclusion`, because the close is `degraded` or `missed`. Two more finds of that tester are fixed.

| Gap | Reproduction, with four validators | Cause | To try |
| --- | --- | --- | --- |
| Validators accept bids and then abstain. **This is a regression:** they used to refuse them | From 5 s before a cutoff with the rule `close`, the packets of two validators do not reach the other two, and one of those accepts a bid as the cut begins. The first two accept bids 3, 1.2 and 0.45 s early. All were late in 8 of 8 auctions, and none without the first bid | Their time votes list the first bid, whose batch expires and whose repetition does not reach them. `needs_outage_vote` then abstains to leave room for a pinned close, and `can_admit_without_quorum` ignores that | Refuse bids while the validator would abstain; or let pinned closes precede a cutoff's block, and drop the abstention |
| The last cutoff of an extended auction is not final | An auction has used its extensions, two validators crash 1.2 s before its last cutoff, and the others accept a bid. It is late at a `missed` close | `may_repeat_at` holds for 576 blocks after a counted miss, so `Market::is_cutoff_final` is false. But `plan_extension` repeats an extension only after a backlog | Treat the cutoff as final unless a backlog can precede it |
| An uncommitted cutoff whose close is also a regular close gets no vote | Late bids in 8 of 11 such auctions, and in 0 of 8 others | `handle_close` casts either the time vote or the vote without a quorum | Cast both |

The tester also read that undisciplined clocks sign nothing after 10 s without a quorum, so a longer outage probably gets no such vote. That was not run.
