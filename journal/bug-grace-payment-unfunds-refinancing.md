# A payment in a grace period unfunds a refinancing

**Found by** an independent model tester, on real processes. A bank lent to a desk what it owed to a fund, and both rolled over with `refinances`. After a 2 s outage the bank's bid was `insufficient_funds`, and the desk defaulted.

**Cause.** In its grace period the desk paid its cash for interest, and a payment goes to the principal first. That reduced what the bank could roll over, and the bank passed the cash on to the fund.

| Option | Judgement |
| --- | --- |
| Pay interest first | Any cash beyond the interest still reduces the principal |
| Count the principal of the maturity as funds | The award needs cash that the lender no longer has |
| Lock the loans from the original cutoff | A round would wait for a later event, which was [built and removed](cancelling-and-postponing.md#why-it-was-removed) |
| Collect only the interest until the new cutoff | Chosen. Without the outage the awards would also replace the principal first |

**Fix** (rules version 5). A round *suspends* the principal of a loan whose refinancing an extension or a halt has moved past it. The borrower gets a grace period whatever its balance, and its cash stays reserved.
The round records its suspensions in the snapshot, so one that began under rules version 4 pays what it loaded.

My first version stalled an auction in seed 15 of the mixed operations: a round repeated itself whenever an account in arrears had cash left, which a suspension makes normal. It now repeats only after a shortfall.

**Tests.** `outage_or_halt_does_not_unfund_linked_refinancings`, which pins the failure under rules version 4, `principal_that_a_held_auction_does_not_replace_is_collected_at_its_cutoff` and `grace_period_of_rules_version_4_continues_with_suspended_principal`.

**Cost.** A lender that does not roll over is paid its principal at the new cutoff, even if the borrower had the cash at the maturity. The borrower's other loans are collected first.

**Open.** A postponement suspends nothing, or a borrower with cash could delay its lenders and prefer others at will. The ledger does not record whether the operator postponed.
So postponing both auctions still defaults the desk: `known_issue_postponement_unfunds_linked_refinancings`.
