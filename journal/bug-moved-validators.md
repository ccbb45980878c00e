# Validators that moved without a quorum could not be reached

**Found** as a contradiction between the runbook and the page on validator changes, and reproduced by a test.

**How it showed.** The runbook says to start lost validators elsewhere and correct `peers`. Addresses on the ledger replaced those
entries, an added validator could not be listed at all, and changing the ledger needs a quorum. Either end dials, so a moved
validator still reached those that had stayed, but two moved ones never connected.

**Fix.** `peers` accepts the key of any validator, and its address is dialled in turn with the ledger's. Letting the config win was
rejected: an old entry would then undo `--set-addresses`. A wrong address is harmless, because links authenticate by key.

**Cost.** With an outdated entry, every other dial to that validator is wasted.

**What remains.** Once a Rust client has read a validator's address from the ledger, it opens every further connection there. Its first
connection uses the corrected endpoint, but streams and reconnections reach a moved validator only after `--set-addresses`.

**Test.** `validators_that_moved_without_a_quorum_are_reached_at_their_configured_addresses`.

**Expected to fail**, for what remains: `known_issue_a_stream_ignores_the_endpoint_of_a_moved_validator`.
