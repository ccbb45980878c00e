# Python's error named an id that was never sent

**Found by** an independent model tester.

**Symptom.** A bid was sealed, and submitted 116 s later while the replies were held back. The error's transaction looked up as
`Expired`, and the bid was in force.

**Cause.** `submit_transactions` signs an old bid again, but `execute_transaction` put the caller's transaction into the error.

**Fix.** `execute_transaction` renews the bid first, and reports that transaction. It costs nothing.

**Test.** `test_error_names_the_bid_that_was_signed_again` in `python/tests/test_bidding.py`.
