# A deferred book withheld funds for a withdrawn bid

An independent model tester found this in the unreleased rules version 3. An account that had withdrawn its bids in four large auctions got `insufficient_funds` for funded transfers just after their cutoff.

**Cause.** The index of an account's books includes those in which it has only withdrawals, and every one counted as a bid.

**Fix.** Only a bid in force withholds funds, postpones payments or makes the account pending. That costs two more map reads per deferred book of the account.

**Test.** `deferred_book_withholds_nothing_for_a_withdrawn_bid`.
