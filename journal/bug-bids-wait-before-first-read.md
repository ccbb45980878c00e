# Bids that wait before their first read are late, and nothing shows it

An independent model tester found two cases on real processes while it checked the fixes of [client turns](bug-client-work-without-turn.md) and [the overload flag](bug-overload-flag-missing.md).
Release 0.5.0 has both. **They are open, no fix was attempted, and neither has a test.** The causes come from reading.

| Trigger | Result | Control | Cause |
| --- | --- | --- | --- |
| Up to 3,500 HTTP connections each send one bid at least 260 ms before the cutoff | Up to 2,068 are late, in 6 of 10 trials on a busy host. The close is `complete` and lists nobody | The same bids in 35 requests: 0 of 3 | The bids queue ahead of the one HTTP thread, and their wait is measured only after it. The frames route never calls `start_bid_wait` |
| One address opens and closes connections | Another's TCP handshake takes 1 to 2 s, and 8 of 30 bids on new connections are late. Those on open connections all count | 0 of 36 | The accept queue is full, and it precedes every turn |
