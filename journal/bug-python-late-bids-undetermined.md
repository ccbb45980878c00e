# Python returned certified late bids as undetermined

**Found by** an independent model tester. The [search for other copies](bug-python-renewed-bid-outcome.md) had introduced it.

**Symptom.** 100 bids sealed 8 hours earlier were submitted late over a 40 ms round trip. After 61 s, 68 were `Undetermined`.

**Cause.** Each failed bid was followed by one lookup per 85 s of its age, 34,000 in all, before the settlement was read.

**Failed attempt.** Above its share of 1,024 lookups, a bid was searched only if the open book or the settlement had its version. That lost the position of
withdrawn and amended bids. Searching for later versions too made 100 superseded bids, 16 hours old, `Undetermined` after 63 s, as another tester showed.

**Fix.** The sealing client signs one copy, so the only other candidate for a copy is the original: one lookup at any age. For stored bytes, the limit now only
moves the search to the auction's blocks. That tester's 100 bids return `stale_bid_version` in 0.5 s.

**Tests.** `test_superseded_old_bids_need_one_lookup_each` and `test_search_for_old_bids_in_force_is_bounded` in `python/tests/test_bid_copies.py`, which failed before.
`test_old_late_bids_need_no_lookup_per_copy`, `test_search_for_old_settled_bids_ends_at_the_accepted_copy` and `test_expired_id_is_requested_once` in `test_lookups.py`.
