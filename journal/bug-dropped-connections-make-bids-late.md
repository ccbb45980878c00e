# Bids waited 6 to 8 s on connections that a firewall had dropped

An independent model tester found this. A bidder's established connections lost every byte without a reset, while new ones worked. Bids with a lead of 3 s were late, from Python and from `auction send`.

**Cause.** The clients found each validator unresponsive within 100 ms, but opened no new connection until the 8 s resend or the 10 s silence timeout.

**Rejected.** Redialling after a short silence would resend everything to validators that are only slow.

**Fix.** When a status query is overdue, the client asks on one new connection, and replaces the old ones only if that answer comes well before theirs ([routing](../docs/routing.md)). Lookups had the same fault and use the same check. In the script, both bids are now dated 0.5 s after the send.

**Cost.** A silent validator gets one more connection per client in 5 s, or one per second while it refuses them, and a late request is followed by a status query.

**What remains.** A Rust connection that is dropped within a frame waits for the 10 s timeout, because a replacement on a lossy link would restart a large transfer (`known_issue_connection_dropped_within_a_frame_waits_for_the_keepalive_timeout`). A bid waits only if that holds for every validator. Block streams and requests to archives keep their own timeouts.

**Tests.** `submission_replaces_dropped_connections_before_the_keepalive_timeout`, `lookup_replaces_dropped_connections_before_the_keepalive_timeout`, `test_bid_replaces_dropped_connections` and `test_lookup_replaces_dropped_connections` failed before the fix. `silent_validator_keeps_its_connection_and_gets_one_more` and `test_slow_validator_keeps_its_connections_and_gets_one_more` bound the connections.
