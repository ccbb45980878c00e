# Recovery without a quorum of logs

**Problem.** A `Rejoin` needs a quorum of voters, so a chain whose logs were lost on more than `f` stake halted for good. So did one whose
highest prepared block had lost its batches everywhere. Both need a decision that no running quorum can make.

## Options

Only the chosen design was built. The others were rejected by argument.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| What is approved | An empty block that ends the epoch and the configuration | A new genesis file: every certificate and client would change its trust anchor. A local override: clients could not verify it |
| The proof | Commit votes in the reserved view 2^64 - 1 | A new kind of configuration proof: four verifiers would need a second quorum rule. With votes, two approvals at one height are also existing evidence |
| The prepared blocks' proofs | One vote for each | Descendant headers up to the recovery block: they cannot cross a prepared block that ends its epoch |
| The block's time | The parent's plus 1 ms | The proposer's clock, which would close auctions at a time that nobody measured |
| State for empty disks | State sync, which needs no quorum | A snapshot and the blocks after it in each report: at 40,000 tx/s up to 1.5 GB, for each of 64 validators |
| When voting ends | At the export, as with a `NewView` | At the approval: see `VoteAfterExport` |
| Voting again | A nonce of the data directory in the recovery block | A flag that `install` sets: see `InstallWithoutNonce` |
| Lost shares | The reports show them, and the recovery block voids the auctions | Only the opening timeout: members would go on bidding in an auction that cannot open. It remains the fallback |

## Model checking

`dalton-bft/tests/recovery_model` was written before the commands. It has three honest validators and a Byzantine one that signs everything.

| Search | Bounds | States | Planted defects, all found |
| --- | --- | --- | --- |
| Retention, with the production selection rule | Two views, three blocks with a fork, every subset of the logs, any false claim of a prepare vote | 151,870 | `VoteAfterExport`, `IgnorePreparedBlocks`, `IgnoreCertificates`, `IgnoreViews` |
| Approvals | Two proposals, three disk losses | 292,938 | `QuorumOneShort`, `SecondApproval`, `ApprovalRecordOnlyInDataDirectory`, `VoteAfterApproval`, `InstallWithoutNonce` |

The voting and approval rules are restated in the model, and it has no unequal stakes and no prepared block that ends its epoch. The tests in
`dalton-node/tests/cluster/chain_recovery.rs` check the code against the same rules.

The search refuted two of our guesses:

- **A signer of a commit vote holds the block.** It needs only the certificate. So with the assumption intact, a committed block's data can
  be gone. The property became "kept, or shown as discarded", and the flag's message says that a client may hold a certificate.
- **Below a missing block, an only child is its ancestor.** The survivor can have prepared the other branch of an equivocating leader, and the stated discard height was then
  too high. It is now the first height that no certificate proves. Blocks with data are still kept from there.

## On processes

The runbook's drill with 2,000 senders on the reference topology kept three prepared blocks, and all 26,256 certificates stayed true (one run, development build).

`promise-check` then halted a young chain at height 217, and the empty disks never synced. The survivors had pruned up to their first snapshot, at height 128,
which no header certifies before height 256. A running chain hides that for 128 blocks, and a halted one never gets there. Pruning now waits for that header.

## Remaining limits

- Split approvals were final until 0.6.0: see [the rounds](bug-split-approvals.md).
- The record beside the key does not follow a key that is restored from an older backup onto an empty disk. That validator counts toward `f`.

## A test that failed under load

`a_prepared_block_is_discarded_only_if_every_copy_is_damaged` failed with `MissingCertifiedBlock`, in 12 of 200 runs of its first half on a loaded machine. It flipped one bit of a transfer, which destroys the whole frame. That frame sometimes held the record of a committed block on every reporter, below an intact later block, so the refusal was right. The test now destroys the log from that frame on, and its assertions are unchanged.

A wrong guess was that the frame held a batch of key generation. The lost blocks were empty.
