# One frozen endpoint delayed the start of a rotated key by 3 s

An independent model tester found this. A validator's key was rotated while it was down, and it started with the new key while another validator was frozen. The first commit came after 3.1 to 3.4 s.

**Cause.** The start waited for the answer or timeout of every endpoint.

**Rejected.** Starting at the first proof that holds the key would let one lagging or lying endpoint hide a later proof that retires it.

**Fix.** A start on a data directory ends its wait once the key is in the latest known configuration and a quorum of that configuration, itself included, has supplied all its proofs. A start without a directory still waits for all, because it binds the directory to an index. The script now gives 0.1 and 0.3 s.

**Cost.** If only slow endpoints outside that quorum hold a proof that retires the key, the validator starts, and exits when its background fetch gets the proof. An ordinary restart does the same. For 2 s such an endpoint is indistinguishable from a frozen one, so no rule can both wait for it and commit in time.

**Tests.** `a_rotated_key_starts_before_a_frozen_endpoint_times_out` failed before the fix. `a_start_without_a_quorum_of_answers_waits_for_the_proof_that_retires_its_key` guards the quorum.
