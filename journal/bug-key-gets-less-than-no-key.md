# A key that may not read is denied public data, and a pruned expiry needs a key

**Found by** an independent model tester, on real processes. A key with only the scope `transfer` could not learn that its payment had expired, or wait for a result. After pruning, a client without a key got `Undetermined` for good.

**Cause.** A node denied such a key every query that depends on the reader. The proof of a pruned expiry is the entries of 120 s of blocks, which needed an account.

**Fix.** Such a key gets the anonymous answer about an id, and a wait for a result falls back to the public query. Entries are public: they name no account, every account could read them,
and nothing less proves an absence. Limiting them to the holder of a transaction would not help, because anyone can make one with any expiry.

A block's events first stayed denied to such a key, because the anonymous selection would look like a block without its account's events, and a stream must end when its key is removed.
But a node can tell the two apart. A current key without the scope now has the clearance `WriteOnly` and gets the public events, and an unknown or removed key is still denied.

**Tests.** `test_key_without_read_scope_gets_public_events_until_it_is_removed`, `test_key_without_read_scope_gets_an_expiry`, `test_pruned_expiry_needs_no_key`, `test_pruning_and_frozen_nodes_change_no_answer`.
`a_removed_key_stops_reading_at_the_block_that_removes_it` followed a stream of entries, and now follows the account's.

**Cost.** Whoever reaches a node can read each block's transaction ids and results. A key that is removed and added again without the scope between two blocks with events keeps its stream, with only the public events.
