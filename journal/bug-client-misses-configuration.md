# A new Rust client did not learn the current validator set

**Found by** two independent model testers. `auction send` never reached validators that had moved, and after a set change `transaction get` timed out instead of saying `pending`.

**Cause.** A client fetched configuration proofs only when a response named an unknown configuration. Refusals, `Pending` and failures name none.

**Fix.** Every connection asks for a status after its handshake. Putting the proofs into prepared files would have covered only changes before `--prepare`.

**Cost.** One status query per connection, behind the first request.

**Test.** `a_new_client_learns_the_configuration_from_answers_that_name_none` in `crates/dalton-client`.
