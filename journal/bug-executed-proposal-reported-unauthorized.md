# An executed proposal was reported as `unauthorized`

**Found by** an independent model tester, on real processes. Owners approved the rotation of one of their keys. After it had executed, each further submission exited with 5 and said that submitting again was safe, for a day.

**Cause.** Authority is checked before the executed proposals, and the proposal had ended its own.

**Fix.** A validator that refuses a transaction of an executed proposal gives the cause `proposal_already_executed`. Clients count those refusals separately, so it takes more than `f` stake. The command exits with 3.

**Rejected.** Giving the transaction a position, and so a certificate: a removed key could then write to the account's statement. Rust and Python keep `Undetermined` with that cause, since programs replace a `Refused` transaction.

**Test.** `test_proposal_that_removes_its_approver_is_reported_as_executed`.

**Cost.** Whoever holds a proposal's file learns that it has executed, even without a key of the account. Over plain HTTP the network can forge this refusal, like any other.
