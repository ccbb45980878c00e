# With uneven stakes, 1,000 auctions with one cutoff were voided without a fault

**Found by** an independent model tester, with a script on four processes.

**Symptom.** With 121 shares, 50 ms blocks and an opening timeout of 15 s, all 1,000 auctions were voided.

**Causes.** A validator made all 40,000 partial signatures before it sent any. And the timeout did not allow for the work of the other auctions.

**Fix.**

- Signing alternates with recovery after 256 signatures, in order of closing. That alone settled only 441 auctions, because the total work is unchanged.
- Under rules version 3 the count of 320 blocks restarts whenever the key of an auction that closed no later commits. So the rule does not depend on a processor's speed, and later auctions cannot defer a void.
- A backlog with many other cutoffs also used up the count. Up to 256 blocks of cutoffs no longer count.

**Cost.** An auction that cannot be opened holds its funds longer: by the time that the earlier ones take, and by up to 256 blocks.

**Tests**, each seen to fail before its fix: `the_first_keys_are_recovered_before_the_last_auctions_are_signed` in `dalton-sealing`, and the ledger's
`the_opening_timeout_restarts_only_with_the_key_of_an_auction_that_closed_no_later` and `the_opening_timeout_outlasts_a_backlog_with_other_cutoff_closes`.
