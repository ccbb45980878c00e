# Open bugs of private reads, lookups and messages

Independent model testers found each of these on unchanged processes. Most went unnoticed because the tests used public reads. No fix was tried for any of them.

The tests are in `python/tests/test_known_read_issues.py` and `test_known_command_issues.py`, and their names start with `test_known_issue_`. A proxy that answers `not_retained` stands in for pruning.

## Wrong answers

| Bug | Cause | Test |
| --- | --- | --- |
| A block lacks the reader's own events, without an error, if an archive's URL has no `#KEY` or a proxy drops the token | The node answers as to an anonymous reader, and the reply does not say for whom it was selected | `block_stream_omits_own_events_without_a_token` |
| An archive denies an auctioneer the bids of an open or announced auction, omits its revocations, and fails its audit until the result's window is stored | `find_auctioneer` needs a stored `auction_finished`, and `answer_permitted_query` takes its `NotRetained` for "not the auctioneer" | `archive_denies_auctioneer_a_bid_of_its_open_auction`, `archive_omits_revocation_for_auctioneer` |
| An auctioneer's lookup of a book times out once the auction has left the state, and its bids are denied | A validator's `find_auctioneer` reads only the state, and the client repeats a state query after `NotRetained` | `book_lookup_times_out_for_auction_outside_the_state`, with an unknown id in place of 4,096 later auctions |
| A key is denied just after its certificate | A validator checks the key at its own height before it compares the query's | `lagging_validator_denies_a_new_key` |

## Leaks

| Bug | Cause | Test |
| --- | --- | --- |
| Anyone can tell that a borrower has defaulted | A selection of events keeps the exact `event_count`, and a default adds an event | `event_count_reveals_a_default` |
| Anyone can tell the amount and time of each issue and redemption | `MoneySupply` is public and exact | `money_supply_reveals_an_issue` |

## Failed reads

| Bug | Cause | Test |
| --- | --- | --- |
| A key that may not read is denied public data | `check_access` denies such a login also for `AnyReader`, and the client never repeats the query without it | `key_without_read_scope_is_denied_an_expiry` |
| After pruning, an expired transaction stays `Undetermined` without a reading key | The proof needs block entries, which require `AnyAccount` | `pruned_expiry_is_undetermined_without_a_key` |
| Statements time out behind a proxy that buffers | `relay_frames` keeps the response of a bounded stream open for 20 s after its last frame | `statement_times_out_behind_a_buffering_proxy` |
| No statement or account stream passes the archives' last block, once validators have pruned exactly through it | `prune_history` keeps no header before the first retained block, which `find_block_at` needs | None: it needs archives that confirm but do not advance for the whole retention |
| Pruned events are unreadable while any archive is down | `gather_selections` needs every archive's answer | `pruned_events_need_every_archive` |
| A frozen validator costs 5 s per 8 pruned blocks | After the archives' answers, `query_validators` waits for every validator | `frozen_validator_delays_pruned_events` |
| A frozen archive delays a statement by 15 s, and fails each one that has a shorter timeout | Over HTTP, `read_hello` waits that long, and a cancelled query records no stall | `frozen_archive_blocks_statements` |
| A frozen validator does the same to a new client's block stream | The lag limit starts after `read_hello`, and a stream does not inform the ranking | `frozen_validator_blocks_a_new_block_stream` |
| One lying validator sets the pace of a statement or account stream | Any progress restarts the hedge delay | `lying_validator_throttles_a_statement` |

## Statuses and messages

| Bug | Cause | Test |
| --- | --- | --- |
| A lookup whose output cannot be written exits with 0 | `print_report` keeps the status, also if nothing was sent | `lookup_that_cannot_be_written_succeeds` |
| Without system certificates, an S3 store is an "invalid archive location" | The client loads them for every scheme, and the package does not depend on them | `plain_s3_store_needs_certificate_authorities` |
| A lookup with `--key` ignores `DALTON_ACCOUNT` | `authenticate_client` reads it only together with `DALTON_KEY` | `lookup_ignores_account_variable` |
| `--sheet` with `--propose` ends with "Succeeded" | `submit_group` counts a saved proposal as a success | `proposed_sheet_is_reported_as_succeeded` |
| A repeated `transaction submit` of a proposal exits with 1 | The default certificate file of the same id exists | `repeated_proposal_submission_fails` |

## The web page

A model tester saw these in Chromium. None has a test, and only the first is traced.

- With over 64 open auctions, a cancelled one among the latest ends the list early, so the next cutoff is wrong. `countPastAuctions` stops the paging.
- An auction that is looked up by id shows "Open" before it opens, and during a halt that holds its cutoff.
- A certificate link gives 401, and going back loses the token. Pasting a token erases the id.
- Without a quorum, a pending id shows "Lookup failed" instead of the warning not to repeat it.
- Without a token, a settled auction's refused request repeats every second.
