# Python held a bid for up to 480 ms after an outage had ended

**Found** by an independent model tester: 2 s after an outage of 1.5 s, 1 or 2 of 8 bids with a lead of 300 ms were late.

**Cause.** The resend policy never picks a disconnected validator. An idle client probed those every 5 s, and noticed a new submission
every 250 ms. The bid then also sat through the policy's backoff.

**Fix.** Beside the policy's copies, a bid goes at once to up to three disconnected validators, and all disconnected ones are probed.
Whichever responds gets every bid that lacks recipients. Marking them all as connected instead would have let validators that are
still unreachable take all three copies.

**Cost.** While validators are down, each bid makes up to three more requests and one probe per such validator.

**Test.** `test_bid_after_an_outage_waits_for_no_timer`.
