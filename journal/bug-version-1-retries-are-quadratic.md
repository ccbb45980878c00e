# Waiting loans of release 0.2.0 were collected at about two per block

An independent model tester found this regression of [an unreleased fix](bug-later-version-1-loan-paid-first.md). After an outage, 300 loans of one borrower took 164 blocks instead of 2.

**Cause.** The schedule retried the waiting auctions in order of id, but a borrower's loans must be decided in order of maturity.

**Fix.** Under rules version 3 the schedule only removes loans. Collection passes over the index of active loans, in order of maturity and id. A cursor in the state continues the pass in the next block.
Starting each block at the first loan would need no cursor, but 512 waiting loans would then delay those of all other accounts.

**Cost.** Collection and removal each have 512 visits per block, where they shared them. A chain that alternates between these loans and rounds or auctions still advances by one alternation per pass.

**Test.** `waiting_version_1_loans_are_collected_within_two_passes`. Before the fix it repaid 7 of 40 loans.
