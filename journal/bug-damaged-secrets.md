# An unreadable secrets file discarded an intact voting state

**Found by** two independent model testers, one with a file of mode 0 and one with a flipped bit.

**How it showed.** After one start the validator stayed `rejoining`, even with the file restored. If the quorum needed it,
nothing could commit its `Rejoin`, and the chain halted for good.

**Cause.** `load_secrets` turned every error into `requires_rejoin`, and the next log entry overwrote the votes with that.

**Fix.** A damaged file counts as a missing one: the validator keeps voting and asks for new shares. Any other error, and
an intact file of an unknown version, fails the start.

**The same mistake elsewhere.** A manifest that could not be opened was overwritten from its copy, and an unreadable pruning
record made all pruned segments count as lost. Both now fail the start. A write-ahead log that looked damaged was deleted,
although `EIO` can be temporary. It is now kept as `wal.damaged` until its replacement records a vote, and is used again if it
reads correctly at a start before that. Merely keeping it for the operator was rejected, because a stale copy invites a rollback.

**Cost.** None in normal operation.

**Tests.** `unreadable_or_damaged_sealing_secrets_keep_the_voting_state`, `a_failed_read_is_not_damage` and
`a_replaced_log_that_becomes_readable_is_used_unless_the_validator_has_voted_since`.
