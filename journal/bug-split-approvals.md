# Split approvals of a recovery halted the chain for good

**Found by** the author of [the recovery](chain-recovery.md), by argument. Only the runbook warned.

**Symptom.** Two of four validators approve one proposal, and two another. Neither has a quorum, and no key may sign again.

**Cause.** An approval was the final commit vote.

## Options

| Option | Result |
| --- | --- |
| Let keys withdraw, once statements show that a proposal has no quorum | Impossible. In a split of two and two, one liar may have signed both, so either proposal can have a hidden quorum |
| One designated proposer | It prevents a split by honest validators, but a lying proposer still causes one |
| Two phases, with commit votes that name no round | Unsafe: votes of rounds 0 and 2, and of 1 and 3, give both proposals a quorum (`CombinedRounds`) |
| Two phases, both by files | Safe, but a further exchange between all organizations in every recovery |
| Start consensus at once, and pass the commit votes beside it | An absent validator can return meanwhile, and make the others commit the blocks that the recovery discards |
| **Two phases, the second over the peer links before consensus starts** | Chosen. The commands stay as they were |

**Fix.** An approval is a prepare vote of a round. `install` verifies a quorum of them, locks the proposal beside the key, and signs commit votes. The next start exchanges those, stores the blocks, and then starts consensus. A late validator fetches the proofs from the others' blocks. `approve --round` starts another round.

A validator approves its own lock without deriving it again. Otherwise one whose log gives another recovery could block the only proposal that the locked ones accept.

**Model.** `dalton-bft/tests/recovery_model/rounds.rs` has three honest validators, one that signs everything, two proposals and three rounds: 248,814 states after sorting the validators. At most one proposal commits, and from every state the honest validators alone finish in one more round. It finds all eight planted defects, among them the old rule. It restates the rules, and has no uneven stakes and no prepared block that changes the validators.

**Wrong guess.** A second approval in one round was expected to break uniqueness. It breaks progress: two locks of one round yield to neither.

**Tests.** In `cluster/chain_recovery.rs`: `evenly_split_approvals_are_repeated_in_a_later_round`, `a_lock_yields_only_to_a_quorum_of_a_later_round`, `a_validator_that_has_installed_an_abandoned_proposal_follows_the_committed_one` and `an_approval_record_without_a_round_is_a_lock`.

**Cost.**

- After `install`, a validator opens no client or operator port until a quorum has installed and started, and that start rebuilds the ledger twice.
- A validator that installs without having reported now needs a rejoin.
- A key that a prepared block rotates is needed at `install` too.

**Open.**

- The model has no block that ends the epoch, and so missed [a fork](bug-committed-recovery-is-abandoned.md).
- Approvals of 0.5.0 were commit votes, so a split that it left stays, by the first row above.
- A key from an older backup, on an empty or older disk, has forgotten its lock. As with [any rolled-back disk](rolled-back-disks.md) nothing local can show that, so it counts toward `f`. The newer of the two copies of the record now prevails.
