# The approvers of a bid cannot see its amount or rate

**Found by** an independent model tester, on real processes. One owner of a 2-of-2 account proposed to lend its whole balance at -321%, and the other approved that unseen.

**Cause.** A proposal holds only the sealed payload, whose key comes from the proposer's private key.

**Open.** `transaction approve` now says so, which is no fix: `test_known_issue_approver_cannot_see_the_amount_of_a_bid`. The file would have to carry the content, the sealing key and the timelock's seed, so that an approver can seal again and compare.
That is a new format, and the seed opens the proposer's other bids in the auction. The bid key alone would not do, because nothing ties it to the timelock.
