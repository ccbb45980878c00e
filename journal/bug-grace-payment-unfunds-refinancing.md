# A payment in a grace period unfunds a refinancing

**Found by** an independent model tester, on real processes. A bank lent to a desk what it owed to a fund, and both rolled over with `refinances`. After a 2 s outage the bank's bid was `insufficient_funds`, and the desk defaulted.

**Causes.** In its grace period the desk paid its cash for interest, and a payment goes to the principal first. That reduced what the bank could roll over, and the bank passed the cash on to the fund.
After a postponement the bank's principal did not count at all, because the bank was in a postponement's grace period, even one that only the desk had caused.

| Option | Judgement |
| --- | --- |
| Pay interest first | Any cash beyond the interest still reduces the principal |
| Lock the loans from the original cutoff | A round would wait for a later event, which was [built and removed](cancelling-and-postponing.md#why-it-was-removed) |
| Collect only the interest until the new cutoff | Built, and undone |
| The same, only for lenders with a bid and a borrower that is short | Not built: the second history of the proof below defaults a third party |
| Count the collected cash as funds, and set off what the lender cannot pay | Chosen |

## The first attempt

In bc04e693 a round *suspended* the principal of a loan whose refinancing an extension or a halt had moved past it. A second independent model tester broke it three ways on real processes, and it was undone.

| Case | Result | In 0.5.0 | Test today |
| --- | --- | --- | --- |
| The borrower has the cash, and a lender does not bid in the refinancing | That lender was paid only at the new cutoff, and an unrelated borrower defaulted | Both loans are repaid | `lender_without_a_bid_is_repaid_at_the_maturity` |
| The interest ends in exactly half a cent | The lender lost a cent, and a linked roll-over defaulted | One rounding | `interest_of_half_a_cent_is_rounded_once` |
| The middle lender bids cash beyond its principal | Its borrower still defaulted | It defaults too | `lender_can_bid_only_the_cash_that_rounds_have_collected_from_it` |

## Fix

Under rules version 5, rounds pay exactly as before, so nothing changes for anybody until the new cutoff. They only record what they collect from each lender of a moved refinancing (`market/set_off.rs`).
If the auction then awards less than its offering, it is cleared again with those amounts as funds. What a lender cannot pay is set off against the old interest and then the new loan.
The second result applies only if it raises more, because a set-off could otherwise displace a bid whose cash the borrower needs.

A postponement's period excludes a lender only if it was short before the auction's original cutoff. Otherwise it could have renewed its loans at that cutoff.

**Tests.** `collection/set_offs.rs`. `linked_refinancings_roll_over_after_their_cutoffs_move` covers an outage, a postponement and a halt, and `rules_version_4_has_no_set_off` shows the old result of each.
On four processes the desk defaulted after an outage without the fix, and rolled over after an outage or a postponement with it.

On 1,200 random networks of two to five debts, the delay caused 596 defaults under rules version 4 and 14 under version 5. No account defaulted that does neither under version 4 nor without the delay.
32 defaulted that version 4 spares and that also default without the delay, because the roll-over that was bid now happens. The suite runs 30 such networks.

**Cost.** The borrower ends with less cash and as much less debt than without the delay. Such an auction is cleared twice in one block. The state has 12 bytes per paying lender of a moved refinancing.

## What remains

If other bids fill the offering, the bank's bid is still `insufficient_funds`, and the bank is repaid. A borrower that needs the passed-on cash for another lender still defaults:
`known_issue_grace_period_spends_the_cash_for_a_lender_without_a_bid`.

**Proof** that no rule prevents that default without causing one that 0.5.0 does not have. `a` owes `b` 1,000 and `d` 5, and has 5. `b` owes `c` 1,000. Both refinancings move, and `b` and `c` each have a sealed bid.
Take two histories that the ledger cannot tell apart before the new cutoff.

1. `b` bids 1,000. Nobody else lends to `a`, so `a` can pay `d` only if `b` and `c` have not spent `b`'s share of the 5.
2. `b` bids little, and `c` lends that share in an auction that closes before the new cutoff, whose borrower needs it.

A rule that keeps the share from `c` defaults that borrower in the second history. One that lets `c` lend it defaults `a` in the first, where `c` has the same bid.
`cash_of_a_short_borrower_funds_a_third_party_before_the_new_cutoff` runs the second history with larger amounts.
In the marked test `c` does not spend the share, and it returns to `b` with `b`'s own award. Using it would need one award to fund a bid with the same cutoff, which was not attempted.
