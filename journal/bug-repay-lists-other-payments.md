# `loan repay` listed other payments of the same loan

**Found by** an independent model tester, with no fault.

**Symptom.** Two repayments of one loan, of 10.00 and 20.00, shared a block. Each command reported both, so a script that sums `payments` booked 60.00.

**Cause.** A payment event does not name its transaction, and the command printed every payment of the loan in the block.

**Fix.** A block's collections precede its transactions, and each applied repayment adds one event. The command counts the loan's applied
repayments after its own, and takes the event at that distance from the end. Matching by amount cannot tell equal repayments apart.

**Cost.** If the block has several payments of the loan, the command also fetches the block's transactions.

**Test.** `each_repayment_in_a_block_gets_its_own_payment`, which fails if the selection ignores the transaction's index.
