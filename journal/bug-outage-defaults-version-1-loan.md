# An outage still defaulted funded loans of release 0.2.0

An independent model tester found two cases that [the earlier fix](bug-later-version-1-loan-paid-first.md) had left. The ledger never collects such a loan after its default.

| Trigger | Cause |
| --- | --- |
| An auction holds the borrower's funds, and the outage ends over 10 minutes after the maturity | The wait for a hold had a deadline in block time, which had passed in the block that created the hold |
| An auction of 0.2.0 finances the loan, and the upgrade's restart spans its cutoff and the maturity | Such auctions postponed a loan only while some other earlier event, of any account, was unfinished |

**Fix.** Rules version 3 has neither the deadline nor the exception. The wait ends, because the loan takes from the holds of the auctions that wait for it, and every other auction settles or times out.

**Wrong guess.** The exception was kept because `released_loans_are_paid_in_full_or_not_at_all_and_are_written_off` failed without it. That test had the second trigger itself:
one block reached the cutoff of the operator's open auction and the maturity. It now checks that the loan waits, lets the auction time out, and keeps its assertions.

**Cost.** A loan can stay `active` for over 10 minutes, and its borrower cannot spend the amount meanwhile.

**Tests.** `version_1_loan_waits_for_an_earlier_hold_after_a_long_outage`, and `version_1_auctions_match_the_reference_model` without the unrelated auction that had hidden the second case. Both failed before the fix.
