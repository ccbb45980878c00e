# Subsets of surplus signatures used up an account's limits

**Found by** reading, in [the consensus check](consensus-check.md). The test reproduces it: after 255 subsets of eight signatures, the
account's next transaction is refused.

**Cause.** Each set of signers is a copy of its own, because one can lose its authority, and each copy is charged to the account.

**Fix.** A validator admits at most four copies of one id per second, and refuses the others as overloaded. Only admitted copies count, so a
stranger's signatures cannot keep out an authorized copy. Four copies of a sealed bid with 16 signatures take about 6% of the account's reserve.

**Rejected.** Refusing surplus signatures: with a threshold of four of eight, 70 minimal subsets remain. Holding only one copy:
see [account authority](account-authority.md).

**Cost.** If four admitted copies all lose their authority, a fifth waits up to a second, or goes to another validator.

**Test.** `subsets_of_surplus_signatures_do_not_use_up_the_limits_of_their_account`.
