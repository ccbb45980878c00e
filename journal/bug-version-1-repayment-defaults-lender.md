# Repaying a postponed loan of release 0.2.0 made its lender default

An independent model tester found this in the unreleased rules version 3. The borrower of a postponed loan sent `repay_loan`. The lender, which owed as much 100 ms after that maturity,
defaulted although it held the money, and its borrowing auction at 300 ms was voided.

**Cause.** A transaction's receipt never counts before the last undecided time, here the waiting cutoff. The repayment therefore replaced a collection before the lender's maturity with a receipt after it.
`must_be_collected` rejects such a repayment, but exempted the loans of rules version 1.

**Fix.** It also rejects the repayment of an `active` loan of rules version 1 that matured before the last undecided time. A defaulted one stays repayable, because the ledger never collects it.

**Cost.** That repayment gets `loan_in_collection`, and the lender waits for the ledger's next attempt. A postponed loan has one every second.

**Test.** `postponed_version_1_loan_rejects_a_repayment_while_a_later_cutoff_waits`.
