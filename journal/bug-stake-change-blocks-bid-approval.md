# A change of stake can block the approval of a proposed bid (open)

**Found by** an independent model tester, on real processes. Four of seven validators got stake 2, and `transaction approve` then refused an honest proposed bid. With four validators, one signer's key rotation does the same.
Nothing is signed, and the message says to propose the bid again, but the approvals so far are lost.

**Cause.** The file's [`auction_proof`](bug-proposed-bid-sealed-to-another-key.md) has the fewest signatures that exceeded `f` stake at the proposal. The approver counts them in the latest configuration that it knows.

These options were judged by reasoning, and none was built:

| Option | Judgement |
| --- | --- |
| Count in the signers' configuration | Unsafe. Retired keys may have leaked, and could then prove a false sealing key |
| Collect every validator's signature | Each proposal would wait for a validator that is down, and a larger change would still block it |
| Look the auction up in `approve` | Owners' keys could no longer stay offline |
| A command that renews `auction_proof` | Safe, and it would keep the approvals, which do not sign the proof. It is a new feature |

Conversely, an approver with only the genesis file accepts a retired key's signature, because the proposer chooses the configuration proofs. No offline check can avoid that, so the manual now asks for a recent checkpoint.

**Test.** `test_known_issue_stake_change_blocks_the_approval_of_a_proposed_bid` is expected to fail.
