# One block verified any number of opening keys

**Found** as a known issue without a test: with hundreds of auctions at one cutoff, other closes were `degraded` or `partial`.

**Cause**, from a model's reading of the code, without a profile. Execution skips the verification of a key that the validator's own workers have recovered.
A validator that is slower than the submitters verified the others itself, up to 1,024 in a block.

**Fix.** Under rules version 5 a block accepts 64 keys. Further ones stay unverified in the state, one per validator and auction, and later blocks verify them before they open bids, each auctioneer's in turn.
So another auctioneer's result comes in the same block as without the backlog. A wrong key does not use the budget, and still excludes its sender from the rest of the block.
Neither the opening timeout nor a recovery voids an auction with a deferred key, because that key may already have published its bids.

| Rejected option | Problem |
| --- | --- |
| Reject keys beyond a budget per block | A rejected key is submitted again only after 2 s, and one auctioneer could use up another's budget |
| Limit the rate of each submitter | Each has other auctions, so the total grows with the validators. Faulty ones ignore it |
| Verify on workers when a batch arrives | Batch checks would need each auction's sealing key, which is ledger state, and votes would wait for them |

**Cost.** 256 auctions with one cutoff take four blocks for their keys, even if every key is cached. A deferred wrong key has the result `applied`.

**Tests.** `one_block_verifies_a_bounded_number_of_opening_keys` was an expected failure. `keys_beyond_the_budget_are_deferred_and_delay_no_other_auctioneer` compares rules versions 4 and 5, across a snapshot.
`an_auction_whose_deferred_key_is_wrong_reaches_its_opening_timeout` shows that a liar's key holds no money.
