# Python's resends of whole batches filled the client's link

**Found** by an independent model tester: 10,000 transfers to 10 validators over 10 Mbit/s sent 75 MB in 60 s, and left 6,060 undetermined.

**Cause.** The resend policy counts a batch of 800 kB as one transaction. Its proof timeout of 0.7 s included the upload, and each hedge
slowed all earlier copies.

**Fix.** `HedgeLimiter` bounds the bytes of hedges in flight. That alone, with a limit of 1 MB, was not enough: five batches of 800 kB
shared the link and all finished late. Batches now also start at 25 kB and are sized to take 2 s. Bids keep the large first batch and their
three copies. One run each of the tester's script:

| Link | Limiter alone | With small batches and a limit of 160 kB |
| --- | --- | --- |
| 10 Mbit/s | All committed in 17.5 s, 8.1 MB sent | 9.3 s, 5.1 MB |
| 5 Mbit/s | Not run | 15.9 s, 5.0 MB |
| 3 Mbit/s | 1,372 certified of 7,263 that took effect | All committed in 26.1 s, 4.9 MB |
| 1 Mbit/s, too slow for the 30 s lifetime | None committed | All 3,024 that took effect certified, the rest undetermined at 60 s |

**Cost.** On loopback, on a busy host, submitting 10,000 signed transfers takes a median of 0.59 s instead of 0.54 s (nine calls each, in
three alternating runs). With the first validator frozen it takes 0.87 to 1.04 s instead of 0.68 to 0.89 s.

**Tests.** `test_long_list_on_a_slow_link_is_sent_about_once_and_delays_no_bid` shows the limit on processes, and `test_queued_hedges_leave_although_the_earlier_ones_get_no_proof` the release of the queue.
`test_long_list_commits_once_although_its_validator_proves_only_a_few` shows that no queued transfer is lost or repeated. It cannot show the release: without one, the policy's own resends committed such a list in 18 s instead of 4.6 s.

**Expected to fail**, for the last row: `test_known_issue_each_expired_transaction_needs_its_own_requests`. An attempt proved the expiry from the 120 s of blocks
instead of by id. One run each, with four idle validators, without HTTP headers:

| Expired transfers | Requests and bytes received, by id | From blocks |
| --- | --- | --- |
| 100 | 201, 0.1 MB | 6, 2.3 MB |
| 3,000 | 6,018, 2.8 MB | 15, 2.6 MB |

That would pass the test, but a slow link is limited by bytes, and the blocks grow with the cluster's load. It was dropped. One statement for many ids needs a new signed format and endpoint.
