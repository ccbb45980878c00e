# `auction withdraw --prepare` ignored `--propose`

**Found by** an independent model tester. The command exited with 0 and wrote no proposal.

**Cause.** The conflict of the two options was added only to `auction bid`. No other command has `--prepare`.

**Fix.** They conflict here too, at no cost.

**Test.** `prepared_bids_and_withdrawal_are_checked_and_sent_at_a_lead_or_without_a_lookup`.
