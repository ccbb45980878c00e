# A cutoff vote from before a backward step confirmed later bids

**Found by** an independent model tester, on four honest processes. Release 0.5.0 has the bug.

**Symptom.** All clocks were 15 s fast, and two validators crashed just before they reached a cutoff. After a repair and a restart, a bid that was accepted 287 ms before the true cutoff was late. The result did not name its validator.

**Cause.** The two running validators had signed their cutoff votes. A backward step discards only time votes, so they cast none at the true close, and the old ones stated that they had no further bid.

**Fix.** A validator refuses bids as `unavailable` for a cutoff at whose close it has voted before a step. Voting again would not help: peers keep the first vote, and a Byzantine leader could choose it anyway.
The same holds for its report and abstention, which only make it count as late.

**Cost.** Those validators take no bid for that cutoff, and their votes cannot flag the refusals. A bid that another validator accepts can be late, and the result then names that validator.

**Test.** `cutoff_vote_from_before_a_backward_step_confirms_no_later_bid` in `dalton-bench/tests/clock_sweep.rs`. Before the fix, its scenario violated `confirmed_inclusion` for 12 bids.

**The old votes also closed the auction.** With refusals alone they still gave a `partial` close, so the auction cleared without its bids. After such a step, every validator now drops what it holds about the closes that are over a second ahead,
and one that has voted abstains. If too few others vote, the close is `missed` and the outage rule applies. [Restarted validators abstain too](bug-premature-reservation-closes-auction.md). The test is `votes_from_before_a_backward_step_of_the_clocks_close_no_auction_and_are_not_signed_again`.
