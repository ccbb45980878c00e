# A lagging validator refuses a committed transaction as expired

**Found by** two independent model testers, on processes. A validator is paused for under 0.5 s, while a transaction commits and passes its expiry.
19 of 20 resubmissions then got HTTP 422 `expired` instead of the certificate. One second later, 10 of 10 got it.

**Cause.** `Validator::admit_transaction` compares the expiry with the clock, although its ledger has not reached that time and may lack the transaction's block.

**Open, without an attempt or a test.** [The refusal is not final](../docs/http.md#errors), and the Rust and Python clients look the id up.
To try: answer `unavailable` until the committed time has passed the expiry. Every client that sends a transaction just after its expiry would then wait one commit longer for its refusal.
