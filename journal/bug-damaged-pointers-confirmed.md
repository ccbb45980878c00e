# Stores with damaged pointers were confirmed

**Found by** an independent model tester.

**How it showed.** With `heights/0` truncated, the node kept confirming, even after lookups had failed on it. After pruning,
blocks 1 to 512 were unreadable. A deleted auction pointer made its auction unknown, with no failure in the status.

**Cause.** The check compared only the names of height pointers, and no auction pointers. A failed lookup queued a check only if
the object was an index or a segment.

**Fix.** A window's fingerprint covers the size and version of its height pointers. Its record lists its auction pointers, which
each check reads: their names have no order in time, so a listing would grow with the whole history. A lookup by height that meets
a damaged pointer searches the indexes, and has the pointer's window checked.

**Cost.** Up to about 1,024 small reads per check. With more auctions in the checked windows they take turns, but the read before
pruning verifies every pointer.

**Tests.** `archives::lost_stores::a_truncated_height_pointer_is_repaired_without_a_lookup` and the `inventory` test failed before
the fix. `lookup::events_are_found_by_auction_and_by_account` covers auction pointers.

**A second case.** Verification found an auction's pointer only through the block that finished the auction, so it did not name a damaged
pointer of a damaged block. If a window stays damaged, it now reads every auction pointer, at one request each.
`lookup::verification_names_the_auction_pointer_of_a_damaged_block` failed before that.
