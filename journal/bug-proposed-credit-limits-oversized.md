# An account with threshold 3 could not set 400 credit limits

**Found by** an independent model tester, on real processes. Proposing and approving succeeded. `transaction submit` then reported 16,398 bytes as an undetermined outcome, and advised submitting the same files again.

**Cause.** 400 limits leave room for two approvals in a transaction's 16 KiB. And the command reports each refusal of a proposal as undetermined, even the client's own.

**Fix.** A proposal has 360 limits, which fit 16 approvals. `transaction submit` checks the format before it sends, and exits with 1.

**Test.** `each_proposal_of_credit_limits_fits_the_approvals_of_all_owners`, which also passes 17 approvals.

**Cost.** A long list needs 11% more proposals. A program that builds the operation itself must leave that room too.
