# Python never decided a failed unsealed bid of 184 bytes

**Found by** an independent model tester. In an auction from `announce_auction`, every submission of a late bid returned `Undetermined` if its payload had 184 bytes.

**Cause.** The [search for other copies](bug-python-renewed-bid-outcome.md) took every payload of that length for a sealed one, and found no sealed auction.

**Rejected.** No signed query shows that an auction has no terms. Ignoring the missing auction would misreport a bid of 0.3.0 whose auction every node has dropped.

**Fix.** A payload counts as sealed only if its timelocked key is well-formed. A real sealed payload that is sent to such an auction still stays `Undetermined`.

**Cost.** One point decompression per failed bid.

**Test.** `test_failed_unsealed_bid_of_the_sealed_length_is_decided`, which failed before the fix.
