# A lost configuration proof was never fetched again

**Found by** an independent model tester, who deleted `configurations/000000000001` under the default config.

**How it showed.** The validator voted, but answered every HTTP submission `unavailable`, and refused a peer after a
later rotation.

**Cause.** Proofs came only from client `endpoints`, which the default config lacks, or with an offer or history answer,
which a current validator never requests.

**Fix.** A validator whose ledger is ahead of its proofs asks its peers in turn. One whose own key is in the lost proof
connects under its directory's index and asks before it starts. A mistake in the first version of the crash test left
blocks without their proof on every unrotated validator, and showed that asking is not enough while the chain is
halted at the update. So the proof of the last block is rebuilt from that block at start.

**Cost.** One new peer request.

**Tests.** `lost_proofs_are_fetched_from_peers` and `a_lost_proof_of_the_last_block_is_rebuilt_without_peers`.
