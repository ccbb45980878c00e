# A later loan of release 0.2.0 was paid first, and a solvent borrower defaulted

An independent model tester found this in the unreleased rules version 3. After an outage, a dealer paid a loan of rules version 1 with the funds that a postponed, earlier loan needed.

**Cause.** A loan of rules version 1 waited until each earlier round had run once, even if that round had postponed its borrower. It did not wait for its borrower's earlier auctions either.

**Fix.** The first attempt waits while the borrower is pending at the maturity, unless the balance covers the loan and no earlier debt can need it. The loan keeps its schedule entry, so later maturities stay behind it.
Two rules prevent a wait cycle: a blocked pass restarts for its postponed rounds, and the retries of earlier loans of rules version 1 pass the waiting entry.
The first attempt at a fix also waited where every earlier event had rules version 1. Those rules have no roll-over, and the test of the 0.2.0 fixture failed.

**Cost.** While such a loan waits, no loan with the same or a later maturity is collected, whoever owes it. That can last until an earlier auction's opening timeout. Each block reads the due schedule entries twice more meanwhile.

**Open.** A loan of rules version 1 is paid from the whole balance, which can include an award or escrow with a later cutoff: `known_issue_version_1_loan_is_paid_from_a_later_receipt`.
The new wait gives such an award more time to settle.

**Tests.** `version_1_loan_follows_a_postponed_maturity_and_precedes_a_later_one` and the others in `version_1_order.rs`.
