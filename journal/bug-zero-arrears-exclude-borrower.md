# A borrower that owed nothing was excluded for arrears

This was a lead of an independent model tester. A defaulted loan with a negative rate accrued until it owed 0. Its borrower's auction was still voided with `auctioneer_in_arrears`.

**Cause.** The exclusion asked whether the account has a defaulted loan. Only a payment ends that status, and without a receipt no round runs.

**Fix.** Under rules version 3 the exclusion asks whether those loans owe anything at the cutoff. Ending the loan in its daily visit was rejected, because an outage would then change the awards.

**What remains.** The loan reads `defaulted` until the next receipt or a `repay_loan`, and its negative `interest_cents` can exceed the principal. An account with over 16 such loans stays excluded until then, which bounds the work per bidder.

**Test.** `arrears_that_a_negative_rate_reduces_to_zero_do_not_exclude_the_borrower`, which failed before the fix.
`known_issue_a_loan_that_a_negative_rate_reduces_to_zero_stays_defaulted` is expected to fail.
