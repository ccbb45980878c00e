# Validators that moved without a quorum could not be reached

**Found** as a contradiction between the runbook and the page on validator changes, and reproduced by a test.

**How it showed.** The runbook says to start lost validators elsewhere and correct `peers`. Addresses on the ledger replaced those
entries, an added validator could not be listed at all, and changing the ledger needs a quorum. Either end dials, so a moved
validator still reached those that had stayed, but two moved ones never connected.

**Fix.** `peers` accepts the key of any validator, and its address is dialled in turn with the ledger's. Letting the config win was
rejected: an old entry would then undo `--set-addresses`. A wrong address is harmless, because links authenticate by key.

**Cost.** With an outdated entry, every other dial to that validator is wasted.

**Clients** had the same fault: once a Rust client had read a validator's address from the ledger, it opened every further connection there.
After a failure there it now probes the configured endpoint, and uses it until that fails or the ledger's address changes. Alternating
between the two was rejected, because an outdated endpoint that drops packets would delay every other reconnection by 3 s.

**Test.** `validators_that_moved_without_a_quorum_are_reached_at_their_configured_addresses` and `a_stream_uses_the_endpoint_of_a_moved_validator`.
