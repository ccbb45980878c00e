# The approvers of a bid cannot see its amount or rate

**Found by** an independent model tester, on real processes. One owner of a 2-of-2 account proposed to lend its whole balance at -321%, and the other approved that unseen.

**Cause.** A proposal holds only the sealed payload, whose key comes from the proposer's private key.

**Fix.** The file carries the seed of the bid's timelock and the sealing key. An approver derives the timelock again, compares it with the payload's, and decrypts. Every client refuses to approve a sealed bid that does not open.
A false sealing key can only make the bid malformed, because the timelock's first element commits to the bid key. So approving still needs no connection.

The seed of direct bids would have opened those too, even the key's bids for another account. Proposals therefore have their own, by key, account and auction. A random one per proposal would exceed the four timelocked keys with the fifth bid.
The bid key alone would not do, because nothing ties it to the timelock.

**Tests.** In `test_proposals.py`: `test_approver_sees_the_amount_and_rate_of_a_bid`, which was an expected failure, `test_disclosure_opens_no_other_bid` and `test_ledger_opens_a_proposed_bid_to_the_disclosed_content`.

**A malformed bid.** A second independent model tester used that malformed result: as an amendment it ends the account's valid bid. An invalid timelock is now refused too (`test_bid_with_an_invalid_timelock_is_not_approved`), and so is [another key than the auction's](bug-proposed-bid-sealed-to-another-key.md).

**Cost.** The file reveals the bid, and release 0.5.0 cannot read it. A bid that 0.5.0 has proposed gets no further approval. Python must use `propose_bid`, and a prepared bid cannot be proposed.
A key that bids both ways uses two timelocked keys.
