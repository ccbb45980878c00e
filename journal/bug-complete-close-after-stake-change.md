# A close was complete although its block left out the accepted bids

**Found by** an independent model tester, with a script on four processes.

**Symptom.** A stake or capacity change committed just before a cutoff. Of 600 bids that a validator had accepted by the safe lead, 529 to 600 were late, and the close was `complete`.

**Cause.** The validator accepted the bids against its old overdraft, and the cutoff's block applied the new one. The certificate confirmed the validator because its batches
were supported. Nothing ensured that the block rule takes a supported batch.

**Fix.**

- Under rules version 3 the ledger retains a lowered overdraft for 130 s of block time, for the block rule and the peers' receive limits. Admission uses the new one at once.
- A cutoff vote names a bid slot only if the signer's debt and uncommitted bids fit the overdraft that every block up to the cutoff must grant. Support then implies inclusion.

| Other option, rejected by reasoning | Why |
| --- | --- |
| The cutoff's block takes every supported bid batch | A liar that gives each slot's batch to another honest holder gets 60 times its overdraft |
| The ledger compares the needed batches with the block's | It needs the ancestors' batches as state, the bids would still be late, and a certificate alone would no longer give the status |

**Cost.** A demoted validator can use its old overdraft once more. Snapshots of version 4 hold the retained overdrafts.

**Tests**, each seen to fail before the fix: `accepted_bids_count_after_a_configuration_change_lowers_the_overdraft` (1,999 of 2,000 lost),
`an_owner_is_unconfirmed_if_its_debt_leaves_no_overdraft_for_its_bids` and the seeded property `every_bid_of_a_confirmed_owner_counts`, in
`dalton-consensus/src/batch_exchange/acceptance/tests.rs`, and the ledger's `a_lowered_overdraft_is_retained_for_the_lifetime_of_the_accepted_bids`.
