# An executed proposal was reported as `Expired`

An independent model tester repeated Python's `execute_proposal` after the proposal's expiry. The outcome was `Expired`, which permits a replacement, although the recipient had been paid.

**Cause.** A proposal has another transaction id for every 30 s, and the client reported the outcome of one id. Only the command line guarded against that. It still left `"status": "expired"` in its JSON,
and told the user to wait until `transaction get` reports that one id as expired. The manual called a new transaction safe after every failing result, also after `proposal_already_executed`.

**Fix.** The Rust client, which Python and the command line use, turns the expiry of a proposal's transaction into `Undetermined` with the cause `ProposalUnresolved`. The command prints only the advice for proposals.

Looking up every id of the proposal would give a definite answer. A day has 2,880, and after pruning each needs a search of the archives, so the cause points to the account's statement instead.

**Refusals that can still commit** were checked too. `UnknownSender` and `ExpiryTooFar` already end as `Undetermined` in all three clients, and [no rule makes them final](client-outcomes.md).

**Tests.** `expiry_of_one_transaction_leaves_its_proposal_undetermined`, and Python's `test_expired_proposal_is_undetermined`.

**Cost.** A proposal that never executed is not reported as expired either.
