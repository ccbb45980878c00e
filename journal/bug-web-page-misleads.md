# The web page omitted auctions, showed wrong states and failed with private reads

**Found by** an independent model tester, in Chromium. The page's tests used public reads, which hid the last five rows. All but one now use private reads, and one uses TLS.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| 63 of 70 open auctions, and a wrong next cutoff | Paging stopped at the first auction that was not open, but a cancelled one keeps its future cutoff | It stops at one with a closing | `test_cancelled_auction_hides_no_open_one` |
| An auction by id was "Open" before its opening | The lookup had its own copy of the phase's name | One function names it | `test_lookup_shows_that_an_auction_is_not_open_yet` |
| During a halt, "Open" with a countdown that restarts. `auction show` said nothing either | No query showed a halt | The state query `held_cutoffs` | `test_halt_shows_the_cutoff_as_held`, `lender_without_funds_rolls_over_after_a_halt_across_the_cutoff_and_a_restart` |
| The certificate's link gave 401, and going back lost the token | A link cannot send a header | A button saves the answer, and other links to the API open a new tab | `test_certificates_are_saved_with_the_token` |
| A token erased an id that was not submitted yet | It reloaded the id from the URL | It repeats only the lookup | `test_token_keeps_an_id_that_is_not_submitted_yet` |
| Without a quorum, only "Lookup failed" | The warning belonged to the answer `pending` | Every failed lookup of a transaction warns not to repeat it | `test_lookup_without_a_quorum_warns_of_a_repetition` |
| A refused demand curve was requested every second, as were refused transactions and blocks | A denial counted as a failure to retry | A denial waits for another token | `test_refused_requests_wait_for_another_token` |

**Rejected.** A field in `SealedAuction` for the hold: that type is in events and snapshots, and a halt would have to rewrite every open auction.

**Cost.** One new query and route, which the page polls each second. `auction show` makes two more lookups. It shows no hold before rules version 5, because a validator of 0.5.0 closes the connection on that query.

A later tester found three more, whose fixes cost nothing:

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| During a halt, the page and `auction show` said that tomorrow's cutoff would move | The query lists each cutoff that a lasting halt would move | Both state that condition | `test_halt_shows_the_cutoff_as_held` |
| An invalid token hid a block's transactions | The request without the token omitted them, although they have become public | It includes them | `test_invalid_token_leaves_a_block_its_transactions` |
| A proxy's 502 was a JSON syntax error | Every error body was parsed as the API's | The page names the status | `test_error_page_of_a_proxy_shows_its_status` |
