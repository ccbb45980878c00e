# Owners approved a bid that was sealed to another key

**Found by** an independent model tester, after [approvers could open a proposed bid](bug-bid-proposal-hides-amount.md). They saw a good amount and rate. The ledger opened the bid as malformed, and as an amendment it ended the account's valid bid.

**Cause.** The file named its own sealing key, and an approver has no connection.

| Option | Judgement |
| --- | --- |
| Show the key | It was built first, and left the comparison to the user |
| Look the key up in `approve` | Owners' keys could no longer stay offline |
| Check at the submission | It does not bind a proposer who submits |
| Let the ledger refuse the bid | It cannot test a timelock before the opening, so the signed operation would need a new field |
| **Put the validators' signed statement of the auction into the file** | Chosen. The proposer's lookup already gets it, and an auction never changes its key |

**Fix.** `auction_proof` holds that statement, its signatures and the configuration proofs. `add_approval` requires more than `f` stake of the newest configuration that the approver or the file knows, the bid's auction, and the disclosed key.

**Test.** `test_bid_that_is_sealed_to_another_key_is_not_approved` replaces the expected failure. It also tries no proof, a changed one, another auction's and a repeated signer, in Python and with the command.

**Cost.** A proposal takes one more lookup. Python's `with_approval` needs a `Verifier` for a sealed bid, and Rust's `add_approval` has a new parameter.
An approver who knows that the signers have since been replaced needs a new proposal.

A payload of another length was [refused later](bug-truncated-bid-approved.md).
