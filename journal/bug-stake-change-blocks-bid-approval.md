# A change of stake blocked the approval of a proposed bid

**Found by** an independent model tester, on real processes. Four of seven validators got stake 2, and `transaction approve` then refused an honest proposed bid. With four validators, one signer's key rotation did the same.

**Cause.** The file's [`auction_proof`](bug-proposed-bid-sealed-to-another-key.md) had the fewest signatures that exceeded `f` stake at the proposal. The approver counts them in the latest configuration that it knows.

| Option | Judgement |
| --- | --- |
| Count in the signers' configuration | Unsafe. Retired keys may have leaked, and could then prove a false sealing key |
| Look the auction up in `approve` | Owners' keys could no longer stay offline |
| **Collect every validator's signature** | Chosen. It was first rejected because a validator that is down would block each proposal, but a timeout solves that |

**Fix.** Once the proof is sufficient, `prove_sealed_auction` asks all other validators, and waits up to 1 s for them. The approver's check is unchanged.

**What stays.** The approval is still refused once the signers' keys have at most `f` of the current stake, for example after three of four validators have rotated theirs. Such a file cannot be told from one that retired keys have forged.
Approvals do not sign the proof, and a proof fits every bid in its auction. So copying `auction_proof` from a new proposal keeps them, which the error message now says.

Conversely, an approver with only the genesis file accepts a retired key's signature, because the proposer chooses the configuration proofs. No offline check can avoid that, so the manual asks for a recent checkpoint.

**Test.** `test_proposed_bid_is_approved_after_a_change_of_stake` replaces the expected failure, with the same stakes. It also checks that signers with only `f` stake are refused, and that a copied proof keeps an approval.

**Cost.** A proposal queries every validator, and takes 1 s longer if one does not answer. The file has one signature per validator.
