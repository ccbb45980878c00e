# An audit does not detect an omitted revocation

**Found by** an independent model tester, on real processes. An audit file without its `bids_revoked` event verified, and showed the bid as `valid` or `superseded`. A validator that omitted the event made an honest export fail as forged.

**Cause.** A private reader gets a selection of a block's events, and the result committed to no revocation.

**Fix.** Under rules version 5 a revocation enters `events_hash`, so the verifier detects the omission and the client starts its second pass. A count in `auction_activity` would have changed an encoding.
For blocks of rules version 4 the verifier checks `bid_count`, and the client always merges the selections of more than `f` stake.

The first version hashed the revocation's content. A second independent model tester then read `events_hash` without a key before and after a key rotation, and found the bidder and its bid ids by guessing.
The hash now only marks the position, and the event's own proof covers the content.

**Tests.** `audit_rejects_an_omitted_revocation`, `public_events_hash_does_not_depend_on_whose_bids_are_revoked` and `a_validator_cannot_withhold_a_revocation`.

**Cost.** An export makes one more lookup per block of rules version 4 whose events the reader sees only in part. A verifier of release 0.5.0 rejects an auction with a new revocation.

**Open.** If a bid that rules version 4 revoked was placed again with a higher version, a file can still show it as `superseded`. The result is the same for both histories, so only a block's other events, which are private, could tell them apart:
`known_issue_audit_accepts_an_omitted_version_4_revocation_of_a_replaced_bid`.
