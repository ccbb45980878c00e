# A repayment of 0 paid the interest

An independent model tester found that `repay_loan` with `principal_cents` 0 was `applied` for a defaulted loan that owed only interest.

**Cause.** An amount equal to the outstanding principal means a full repayment, and that was checked before the amount's range.

**Fix.** Rules version 3 gives `invalid_repayment`. A repayment without an amount still pays such a loan, so the fix costs nothing.

**Test.** `repayment_of_0_is_invalid_also_if_only_interest_is_owed`, which also pins the result under rules version 2.
