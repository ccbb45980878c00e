# Python returned certified late bids as undetermined

**Found by** an independent model tester. The [search for other copies](bug-python-renewed-bid-outcome.md) had introduced it.

**Symptom.** 100 bids sealed 8 hours earlier were submitted late over a 40 ms round trip. After 61 s, 68 were `Undetermined`.

**Cause.** Each failed bid was followed by one lookup per 85 s of its age, 34,000 in all, before the settlement was read.

**Fix.** `BidCopyLookup` reads the auction and the settlement once per bidder. A bid with more copies than its share of 1,024 lookups is
searched only if the ledger has its version or a later one. Applying that test to every bid would lose the original position of each withdrawn
bid, and make each old late bid wait for the settlement.

Bids in force had the same cost. Their search now ends at the first success, latest copy first, and the client remembers expired ids, so
a search that timed out continues on resubmission.

**Cost.** Above the limit, a bid that succeeded and was then withdrawn or voided can return its own failure after the cutoff, instead of the
earlier position. If a version is in force and the search times out, the outcome is still `Undetermined`: a copy may hold an award.

**Tests.** `test_old_late_bids_need_no_lookup_per_copy`, `test_search_for_old_settled_bids_ends_at_the_accepted_copy` and
`test_expired_id_is_requested_once` in `python/tests/test_lookups.py`.

**Expected to fail**, for the two costs: `test_known_issue_old_withdrawn_bid_loses_its_position` and
`test_known_issue_search_for_old_bids_in_force_is_unbounded`.
