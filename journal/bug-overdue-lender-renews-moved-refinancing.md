# An overdue lender renews its loan in a moved refinancing

**Found by** an independent model tester, on real processes, before the change was released. A bank postponed an auction without bids, missed its payment to a fund, and then bid in a desk's postponed refinancing.
That renewed for a year the loan that would have paid the fund. In 0.5.0 the bid is unfunded and the fund is repaid.

**Cause.** To keep [linked refinancings](bug-grace-payment-unfunds-refinancing.md) funded, a postponement's grace period excluded a lender only if it was short before the refinancing's original cutoff.
That assumed that the lender had bid by then, but it can bid until the new cutoff.

**Fix.** The exception is undone: a lender in arrears in a postponement's period cannot renew its loans, as in 0.5.0.

| Alternative | Judgement |
| --- | --- |
| Exempt a period that a borrower's period has passed on | A second account that owes the lender one cent can cause such a period |
| Exempt a lender whose bids are unchanged since the original cutoff | May be safe. Not attempted. |

**Test.** `lender_that_is_overdue_since_the_original_cutoff_cannot_renew_its_loan`.

**Cost.** A postponement unfunds linked refinancings again: `known_issue_postponement_unfunds_linked_refinancings`.
