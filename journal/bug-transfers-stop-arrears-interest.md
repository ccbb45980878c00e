# A transfer in every block stopped the interest on arrears

An independent model tester found this in the unreleased rules version 3. A defaulter with 5,000 loans received 0.01 in every block, and paid 100.00 of interest instead of 450.00.
The same transfers kept an unrelated loan of release 0.2.0 from being collected.

**Cause.** A transfer joined its recipient's last receipt even while that receipt's round was in progress. The round then scheduled another at the same effective time, which the next transfer joined.

**Fix.** Such a transfer starts a new receipt at its block's time. Transfers still join a receipt whose round has not begun, which bounds the number of rounds. Their interest ends early by at most that receipt's wait.

**Test.** `arrears_accrue_while_the_defaulter_receives_a_transfer_in_every_block`.
