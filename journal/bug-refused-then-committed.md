# A transaction was reported as refused and then committed

**Found by** independent model testers, in four ways, none with a liar.

**Symptom.** A transfer sent right after its account's registration exited with 4 (`unknown_sender`) and committed, 16 of 16 times with
`--broadcast`. Repeating it paid twice. A bid did the same, and so did `expiry_too_far` with a fast client clock.

**Cause.** A quorum of refusals ended the submission as `Refused`. One holder suffices to commit, a validator one block behind refuses
honestly, and both causes can end before the expiry. `Overloaded` with `overload_timeout` rested on one validator's word.

**Rejected.** Waiting until every possible holder has refused: a liar can refuse and keep the bytes. Waiting for the expiry, which gives a
final answer: a mistyped key would then take 30 s to report, and an expiry that is too far would take longer.

**Fix.** `Refused` is left for invalid bytes, which the client checks itself. The other refusals end the submission as promptly as before, but as
undetermined, with the refusal as the cause: exit status 5, `UndeterminedCause::NotAccepted` in Rust and `Undetermined.refusal_code` in Python.
An HTTP error speaks for one node, and was already documented as not final.

**Cost.** Programs that matched those refusals must change. A mistyped sender is known to have failed only after the expiry.

**Tests.** `a_refusal_whose_cause_can_end_leaves_the_outcome_undetermined` in `crates/dalton-client`, the unregistered sender in
`crates/dalton/tests/cli/testnet.rs`, and `test_outcomes_keep_their_order_across_batches` in Python.
