# Open bugs of private reads, lookups and messages

Independent model testers found each of these on unchanged processes. Most went unnoticed because the tests used public reads. No fix was tried for any of them.

The tests are in `python/tests/test_known_read_issues.py` and `test_known_command_issues.py`, and their names start with `test_known_issue_`. A proxy that answers `not_retained` stands in for pruning.

## Leaks

| Bug | Cause | Test |
| --- | --- | --- |
| Anyone can tell that a borrower has defaulted | A selection of events keeps the exact `event_count`, and a default adds an event | `event_count_reveals_a_default` |
| Anyone can tell the amount and time of each issue and redemption | `MoneySupply` is public and exact | `money_supply_reveals_an_issue` |

## Statuses and messages

| Bug | Cause | Test |
| --- | --- | --- |
| Without system certificates, an S3 store is an "invalid archive location" | The client loads them for every scheme, and the package does not depend on them | `plain_s3_store_needs_certificate_authorities` |

## The web page

A model tester saw these in Chromium. None has a test, and only the first is traced.

- With over 64 open auctions, a cancelled one among the latest ends the list early, so the next cutoff is wrong. `countPastAuctions` stops the paging.
- An auction that is looked up by id shows "Open" before it opens, and during a halt that holds its cutoff.
- A certificate link gives 401, and going back loses the token. Pasting a token erases the id.
- Without a quorum, a pending id shows "Lookup failed" instead of the warning not to repeat it.
- Without a token, a settled auction's refused request repeats every second.
