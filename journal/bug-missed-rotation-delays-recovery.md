# A validator that missed changes of the set delayed commits by 3 to 9 s

An independent model tester found this. Validator 3 of four was down while two peers rotated their keys, or while all three were replaced. When it started to complete the quorum, the first commit came after 3.3 to 9.1 s.

**Cause.** A start whose stored proofs held its key asked no endpoint. It waited for the stall threshold and the fetch interval, asked three random endpoints, and relinked at the next health check, or at the one after it in order to drain links that were never connected.

**First attempt.** Every start asks all endpoints in the background, and no request waits for another. A new proof wakes the protocol thread, and only connected links are drained. That fixed the rotations, but the replacement still took 2.2 to 2.3 s in four of five runs. The new validators have no stake in the configuration that the ledger is replaying, so their heights were not witnessed. The validator saw no lag, and requested blocks only after each pause of 300 ms.

**Fix.** Besides the above, the height of the latest proof counts as witnessed while a reachable peer claims it. The scripts now give 0.3 s for the rotations, 1.0 to 1.4 s with 80 ms of delay, and 0.3 to 0.4 s for the replacement.

**Cost.** One connection to each endpoint per start.

**Tests.** `a_restart_asks_every_endpoint_for_proofs_without_a_stall` and `a_validator_knows_its_lag_although_only_later_validators_are_running` failed before the fix. Only the scripts cover the immediate relink.
