# A Python call could take several times `timeout_s`

**Found by** an independent model tester, in the lookup of an auction's terms.

**Cause.** Each of its three steps computed a new deadline. So did the steps of a withdrawal, the pages of a list, and every submission after a lookup.

**Fix.** All steps of a call share the deadline of its start.

**Cost.** Slow lookups leave less time for the submission, which then ends as `Undetermined` sooner. A long list can need a larger `timeout_s`.

**Test.** `test_lookups_of_one_call_share_a_deadline` failed before the fix.

**Regression.** An independent model tester found that `create_auction` then ended as `Undetermined` instead of `sealing_key_unavailable`, because the deadline cut off its last attempt.
Each attempt has its own timeout again (`test_each_attempt_to_create_an_auction_has_the_whole_timeout`).
