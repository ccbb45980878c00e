# Arrears stayed uncollected although the balance covered them

An independent model tester found it. During a postponement a defaulter received exactly the amount of the postponed loan, and repaid it in the same block.
Its remaining 500,000.00 covered arrears of 100,000.00, which were still unpaid 15 s later.

**Cause.** Only a changed balance scheduled a round of arrears. An earlier round had dropped the account, because the postponed loan reserved its funds.
A payment of a rules version 1 loan after the block's collection step scheduled nothing either.

**Fix.** Under rules version 3 every receipt of an overdue borrower is recorded, and stays until a round has used it. The repayment of an overdue loan starts another pass.
The first block of rules version 3 schedules every defaulter with funds, once.

**Cost.** Each such repayment repeats the postponed rounds, within their budget.

**Test.** `arrears_are_collected_in_the_block_after_a_repayment_ends_the_reservation`, also across the upgrade.
