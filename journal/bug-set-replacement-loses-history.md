# Replacing validators or disks by the documented steps lost certified transfers

**Found by** an independent model tester, on a chain with 450 MB of history and no archive.

**Symptom.** Four validators were added, shown as `standby`, given the stake, and the old four removed and destroyed. Seven of 16
certified transfers were then on no disk.

**Cause.** A validator votes as soon as it has a snapshot, and fetches the history afterwards at 16 MiB/s. `validator list` and
`dalton_rejoining` covered only the vote, and nothing checked a removal.

**Rejected.** Delaying the vote until the history is complete: a day of history takes 15 hours, in which the validator would count
as down. Failing `/ready`: the validator serves submissions correctly. Widening `is_rejoining` in the status: released clients read
it as "has no log". A check on the ledger: validators would have to attest their disks in transactions, which is a new protocol.

**Fix.** `dalton_rejoining` stays 1, and `validator list` shows `missing_history`, until the validator has every block that it may not prune.
A new query carries that, because the status has a released layout. `validator submit` refuses to remove a validator or an archive
that may hold blocks which neither a remaining archive nor more than `f` of the remaining stake holds.
A tester found that the signal never cleared while an archive was down, because the validator could neither prune nor fetch what its peers had pruned. Such blocks
no longer count if one archive confirms them. Comparing with the peers alone would hide the history below a block that all have lost.

**Cost.** A removal needs answers from a third of the remaining stake. A program that builds its own update bypasses the check.
A block that every validator has lost keeps the signal at 1.

**Tests.** `a_validator_is_rejoining_until_its_history_is_complete` in `crates/dalton-node/tests/cluster/operations.rs`, and those in
`crates/dalton/src/commands/update_check.rs`.
