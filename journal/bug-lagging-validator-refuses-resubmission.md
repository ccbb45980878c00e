# A lagging validator refused a committed transaction as expired

**Found by** two independent model testers, on processes. A validator is paused for under 0.5 s, while a transaction commits and passes its expiry.
19 of 20 resubmissions then got HTTP 422 `expired` instead of the certificate. One second later, 10 of 10 got it.

**Cause.** `Validator::admit_transaction` compares the expiry with the clock, although its ledger has not reached that time and may lack the transaction's block.
Every ledger is one commit behind its clock, so a validator needs no fault for this.

**Fix.** The server treats that refusal as it treats a submission whose expiry the ledger has passed: it searches the stored blocks, and first waits up to 5 s for a block that reaches the expiry.
The answer is the certificate, `Expired` after a complete search, or else `Unavailable`.

Answering `Unavailable` at once was judged by reasoning, and rejected: it gives no certificate, and clients would suspend a healthy validator for each late transaction.

**Tests.** `test_lagging_validator_does_not_refuse_a_committed_transaction` on processes, and `a_refusal_as_expired_follows_a_block_that_reaches_the_expiry`.

**Cost.** A transaction that arrives just after its expiry waits up to one commit for its refusal, and so do the connection's other expired submissions. It then costs a search, as a later one always did.
