# A later loan of release 0.2.0 was paid first, and a solvent borrower defaulted

An independent model tester found this in the unreleased rules version 3. After an outage, a dealer paid a loan of rules version 1 with the funds that a postponed, earlier loan needed.

**Cause.** A loan of rules version 1 waited until each earlier round had run once, even if that round had postponed its borrower. It did not wait for its borrower's earlier auctions either.

**First fix, replaced.** The first attempt waited while the borrower was pending, and kept its schedule entry. That made the later loans of all accounts wait, and a loan could still be paid from a later receipt.
A second model tester then found three more faults after an outage: a later loan took the funds of a postponed one, the solvent lender of a postponed loan defaulted, and a repayment freed no credit.

**Cause of all of them.** Such loans were outside the timeline. Each rule saw them through another partial index: the schedule, the postponed loans by lender, or none.

**Fix.** One exact index holds the active loans of rules version 1 (`collection/version_1.rs`), and each loan is an event of the timeline between its maturity's cutoff and round. Its parties are pending,
and its borrower's later receipts are recorded and left out. Nothing blocks the schedule or the rounds. Awards and collections at the maturity itself are recorded apart, because the loan precedes them.

This fix left [two wrong defaults](bug-outage-defaults-version-1-loan.md), and made [retries quadratic](bug-version-1-retries-are-quadratic.md).

**Cost.** Three map entries per active loan, rebuilt when a snapshot loads. While a loan waits, its borrower cannot spend its amount, and every block retries it within the visit budget.
Each attempt counts one more visit per 64 queued auctions, which bounds the scans for holds.

**Tests.** `version_1_loans_match_the_reference_model` and `version_1_auctions_match_the_reference_model` failed on their second and third seeds before the fix, and so did the last three tests in `version_1_order.rs`.
The model also found two faults in the first version of this rule, in about 4% of the histories. A loan that was paid early funded its lender's loan with a lower id, and one that
overtook its borrower's earlier maturity spent receipts that stayed recorded. Both now wait. Seeds 0 to 2,299 of both tests then agreed with the model.
`postponed_version_1_loan_rejects_a_repayment_while_a_later_cutoff_waits` relied on the bug: its borrower was 1 cent short, and paid from a transfer after a waiting cutoff. It now has that cent.
