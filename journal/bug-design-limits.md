# Limits that need a new feature (open)

**Found** by reading the promises against the design. The reasons below are arguments; no fix was attempted.

| Limit | Why the present design cannot remove it | The feature that could |
| --- | --- | --- |
| Old keys forge certificates | From the genesis file alone, a history signed by a past quorum is indistinguishable from the real one | Trusted checkpoints, or forward-secure keys |
| Every required store fails or lies | After pruning no other copy exists, and a confirmation is a claim | Proofs of storage, against lies only |
| Over `f` stake loses its logs | Those validators may have voted for a committed block, so voting again could fork the chain. Below four validators `f` is 0 | A restart that the operators authorize |
| Most clocks are behind the last block | Block time must both increase and be an honest reading | None without weakening one of the two |
| [A rolled-back disk votes](rolled-back-disks.md) | A consistent old disk equals that of a validator that was down. Only a peer that saw a later vote knows better | A monotonic counter outside the disk |
| A leader and a bidder collude inside the safe lead | A batch that is withheld looks like one that is in transit | None; the safe lead is the network's delay |
| A store loses its end, and the ledger is unreachable | A prefix of a valid chain is valid; see `untrusted-stores.md` | None |
| Old sealing shares still work | A reshare keeps the secret, so enough shares of one earlier sharing still give it | Hardware that erases keys |
| An operator creates operators for good | No operation revokes the role | Revocation |
| A shared bidder delays a later auction | Its funds in the later book depend on its award in the earlier one | Funds reserved per auction, which would reveal the amounts |
| The network forges refusals, freshness and time | Those answers are unsigned | Signed answers. TLS prevents it today |
