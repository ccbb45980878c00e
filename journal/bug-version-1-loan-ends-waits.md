# A postponed loan of release 0.2.0 made an unrelated borrower default

An independent model tester found this in the unreleased rules version 3. After an outage, a solvent dealer was awarded funds that it never had, and defaulted on an earlier loan.

**Cause.** A loan of rules version 1 waited for the holds of later cutoffs, and those auctions could wait for it. To break that cycle, every later auction on the ledger stopped waiting for its pending accounts.
Their funds then got no corrections, but the reservation that is subtracted from them still fell with each payment.

**Fix.** The cycle and its exception are gone. The parties of a postponed loan stay pending, and the loan is paid from the holds of the later auctions that wait for it.
The first attempt read only 512 due auctions per block for pending parties, so a loan beyond those still formed the cycle.

**Cost.** An auction can wait up to a second longer, for the loan's next attempt. Each block reads all due entries of the loan schedule, and the postponed loans of rules version 1.

**Test.** `version_1_loan_precedes_later_holds_and_changes_no_unrelated_auction`.
