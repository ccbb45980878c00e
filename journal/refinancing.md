# Refinancing

A lender needed its funds twice to roll over, because the new auction's cutoff comes before the old loan's repayment.

| Option | Judgement |
| --- | --- |
| Count the repayment before the cutoff | The repayment needs the award, so each would wait for the other |
| Record a locked amount per loan in the closing block | Not built. It adds work per loan to the closing budget, and each earlier collection would have to correct it |
| Lock all of the earlier auction's loans, and read their principal at clearing | Chosen. It has no state: the queue determines the lock, and one auctioneer's auctions already settle in order |

A replacement is an ordinary `loan_payment` beside an ordinary award, so statements, archives and audits need no new event. The audit takes `funds_cents` from the settlement, as before.

Both auctions must use the same bidder list. Otherwise a replacement would free credit in the old list, and a later auction would see that only if this one had settled before it closed.

A round can span blocks, and so can hold the amount of a loan that a settlement then replaces. It therefore postpones the borrower when it loads a locked loan, not when it takes the borrower's cash.

A lender in default gets no such funds. It could otherwise renew its loans forever, and its own lenders would never collect from them.
