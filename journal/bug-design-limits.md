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

## A second look

| Limit | Result |
| --- | --- |
| An operator fills the attempts at updates | [Fixed](bug-operator-fills-update-attempts.md) |
| A bond returns before a late proof | Conflicting votes are evidence at any age, so every refund precedes some proof. A delay needs unbonding: a removed validator's key and bond in the state, with their own lookup and refund event. Approvers get the same today by setting the stake to 0 and removing it later |
| A client stores a forged chain first | It has only the genesis file and two chains that verify. Replacing the stored one on a conflict lets retired keys erase a true checkpoint. Waiting for more endpoints fails, because stake is counted in the forged configuration. Only a trusted checkpoint separates them |
| Stakes from before 0.5.0 tolerate less than `f` | No [allocation of shares](bug-uneven-stake-tolerance.md) fixes all. Refusing the chain would stop it, and an update can repair it |
| Old shares open bids | A bid is sealed to the key, which a reshare must keep. Encrypting the shares under the validator's key helps only if that is on another disk |
| Forged refusals over plain HTTP | No outcome that permits a replacement rests on them. Signing each costs a signature per refusal, in an overload |

| Suspicion | Result |
| --- | --- |
| A key rotation cancels a scheduled release | True, and as promised: the new key has not staged. `validator list` shows it |
| A PKCS #11 URI with `type=` is refused | True, with a message that lists the attributes |
| An error repeats a URI's PIN | By reading: no error of the module holds the URI, and `pin-value` is refused |
| A forked process hangs on a hardware key | True, and [fixed](bug-forked-process-hangs-on-hardware-key.md) |
| One member takes an archive's lookup slots; a group counts 16 signatures as one | By reading, both are fixed: an address gets 12 of 16, and a group counts signatures |
