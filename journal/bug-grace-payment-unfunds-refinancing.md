# A payment in a grace period unfunds a refinancing

**Found by** an independent model tester, on real processes. A bank lent to a desk what it owed to a fund, and both rolled over with `refinances`. After a 2 s outage the bank's bid was `insufficient_funds`, and the desk defaulted.

The bug is open: `known_issue_outage_unfunds_linked_refinancings`, and the same for a postponement and a halt, in `collection/linked_refinancings.rs`.

**Causes.** In its grace period the desk paid its cash for interest, and a payment goes to the principal first. That reduced what the bank could roll over, and the bank passed the cash on to the fund.
After a postponement the bank's principal did not count at all, because the bank was in a postponement's grace period, even one that only the desk had caused.

| Option | Judgement |
| --- | --- |
| Pay interest first | Any cash beyond the interest still reduces the principal |
| Lock the loans from the original cutoff | A round would wait for a later event, which was [built and removed](cancelling-and-postponing.md#why-it-was-removed) |
| Collect only the interest until the new cutoff | Built, and undone |
| The same, only for lenders with a bid and a borrower that is short | Not built: the second history of the proof below defaults a third party |
| Count the collected cash as funds, and set off what the lender cannot pay | Built, and undone |

## The first attempt

In bc04e693 a round *suspended* the principal of a loan whose refinancing an extension or a halt had moved past it. A second independent model tester broke it three ways on real processes, and it was undone.

| Case | Result | In 0.5.0 | Test today |
| --- | --- | --- | --- |
| The borrower has the cash, and a lender does not bid in the refinancing | That lender was paid only at the new cutoff, and an unrelated borrower defaulted | Both loans are repaid | `lender_without_a_bid_is_repaid_at_the_maturity` |
| The interest ends in exactly half a cent | The lender lost a cent, and a linked roll-over defaulted | One rounding | `interest_of_half_a_cent_is_rounded_once` |
| The middle lender bids cash beyond its principal | Its borrower still defaulted | It defaults too | None |

## The second attempt

In 53c52d64 rounds recorded what they collected from each lender of a moved refinancing. An undersubscribed auction was cleared again with those amounts as funds, and what a lender could not pay was *set off* against the borrower's debts to it.
On 1,200 random networks the delay then caused 14 defaults instead of 596. A third independent model tester found two regressions, and it was undone:
[receipts from other borrowers funded a bid](bug-set-off-counts-later-receipts.md), and [an overdue lender renewed its loan](bug-overdue-lender-renews-moved-refinancing.md).

## What no rule fixes

A borrower that needs the passed-on cash for another lender defaults.

**Proof** that no rule prevents that default without causing one that 0.5.0 does not have. `a` owes `b` 1,000 and `d` 5, and has 5. `b` owes `c` 1,000. Both refinancings move, and `b` and `c` each have a sealed bid.
Take two histories that the ledger cannot tell apart before the new cutoff.

1. `b` bids 1,000. Nobody else lends to `a`, so `a` can pay `d` only if `b` and `c` have not spent `b`'s share of the 5.
2. `b` bids little, and `c` lends that share in an auction that closes before the new cutoff, whose borrower needs it.

A rule that keeps the share from `c` defaults that borrower in the second history. One that lets `c` lend it defaults `a` in the first, where `c` has the same bid.
`cash_of_a_short_borrower_funds_a_third_party_before_the_new_cutoff` runs the second history with larger amounts.
If `c` does not spend the share, it returns to `b` with `b`'s own award. Using it would need one award to fund a bid with the same cutoff, which was not attempted.
