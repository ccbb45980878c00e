# A list that exceeds the link ends with undetermined transactions

**Found by** [a measurement](python-binding.md) of the Python client. Of 25,000 transfers at 1 Mbit/s, with four validators, 9,447 were `Undetermined` after 60 s.

**Cause.** Each expired transaction needed a signed statement from more than `f` stake.

**Fix.** `submit_all` compares the size of those lookups with that of the entries of all blocks that could hold the transactions, and scans the blocks if that is smaller. The same run then had none undetermined, after 49 s.

**Test.** `test_many_expired_transactions_share_one_scan`.

**Cost.** A list with over 60 expired transactions first waits for one new block, and for 10 s while nothing commits.

**Open.** On a busy chain the entries are larger than the lookups, so the fault remains there: `test_known_issue_each_expired_transaction_needs_its_own_requests`. That needs one signed statement for many ids, which is a new request.
