# A payment in a grace period unfunds a refinancing

**Found by** an independent model tester, on real processes. A bank lent to a desk what it owed to a fund, and both rolled over with `refinances`. After a 2 s outage the bank's bid was `insufficient_funds`, and the desk defaulted.

**Cause.** In its grace period the desk paid its cash for interest, and a payment goes to the principal first. That reduced what the bank could roll over, and the bank passed the cash on to the fund.

| Option | Judgement |
| --- | --- |
| Pay interest first | Any cash beyond the interest still reduces the principal |
| Count the principal of the maturity as funds | The award needs cash that the lender no longer has |
| Lock the loans from the original cutoff | A round would wait for a later event, which was [built and removed](cancelling-and-postponing.md#why-it-was-removed) |
| Collect only the interest until the new cutoff | Built, and undone. Without the outage the awards would also replace the principal first |

**The attempt** (bc04e693). A round *suspended* the principal of a loan whose refinancing an extension or a halt had moved past it. The borrower got a grace period whatever its balance, and its cash stayed reserved.
A first version stalled an auction in seed 15 of the mixed operations, because a round repeated itself whenever an account in arrears had cash left. The second passed the tester's script.

**Why it was undone.** A second independent model tester broke it three ways on real processes.

| Case | Result | In 0.5.0 |
| --- | --- | --- |
| The borrower has the cash, and a lender does not bid in the refinancing | That lender is paid only at the new cutoff. Its bid in another auction fails, and an unrelated borrower defaults | Both loans are repaid |
| The interest ends in exactly half a cent | It is rounded up, and the remaining -0.5 to -1. The lender loses a cent, and a linked roll-over defaults | One rounding |
| The middle lender bids cash beyond its principal | Its reserved cash unfunds the bid, and its borrower still defaults | It defaults too |

A default of a third party that chose no roll-over is worse than the bug.

**Next.** Suspend only the principal of lenders that have a bid in the refinancing, which the ledger knows although the bid is sealed, and keep the accrued interest exact.
A postponement must suspend nothing, or a borrower with cash could delay its lenders at will.

**Expected to fail.** `known_issue_outage_unfunds_linked_refinancings` and `known_issue_postponement_unfunds_linked_refinancings`.
