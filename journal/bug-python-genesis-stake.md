# A new Python client counted unsigned answers with the genesis stakes

**Found** by an independent model tester: after three of four validators were replaced, a new client's `get_transaction` and
`get_settlement` ran to their timeouts.

**Cause.** `pending`, `not_retained`, a null settlement and a refusal name no configuration, so no proof was fetched.

**Fix.** Before it counts such an answer, the client follows the configuration in that validator's status.

**Cost.** About one status request per validator and second, while such answers arrive.

**Test.** `test_new_client_counts_unsigned_answers_with_current_stakes`.
