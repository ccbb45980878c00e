# An idle member made validators refuse everybody

**Found by** an independent model tester. A member raised its threshold while its bids were in flight on 100 connections. They were accepted
and got no position. After a million of those, idle validators refused all transfers and bids as `overloaded` for two minutes.

**Cause.** `max_pending_submissions` was one counter that refused the newcomer, and a dropped transaction counts until it expires.

**Fix.** The waiters are counted by address. At the limit, a newcomer closes connections of the addresses that have over twice as many as its
own, until a sixteenth of the limit is free. The factor keeps two equally busy clients from closing each other's connections.

**Rejected.** Refusing the displaced submissions: they are accepted and can still commit, so the refusal would be false. Forgetting them
silently: their client would wait for a certificate until the expiry. Removing only dropped transactions: another copy can still commit,
and any other way to hold waiters would remain.

**Cost.** A displaced client reconnects and submits again to get its certificates. Each submission updates an ordered index of addresses twice.

**Test.** `a_submission_displaces_the_pending_ones_of_the_largest_address_which_still_commit`.
