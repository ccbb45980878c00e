# Cancelling and postponing auctions

An auction with wrong terms ran to its end, and revealed every bid. An extension that passed a maturity defaulted the borrower, and its arrears then voided the very auction that would have repaid it.

## Cancellation

| Option | Judgement |
| --- | --- |
| Void in the transaction | `auction_finished` would follow bids of its own block, whereas audits and history lookups rely on the opposite. Refunds use balances that exist only before the transactions |
| Void at the cutoff | The escrow stays locked for up to 31 days, and validators run a close for nothing |
| Mark, and void at the start of the next block | Chosen. It needs one set in the snapshot, and reuses the voiding and its budget |

Secrecy needed no new rule. Validators release shares only for queued auctions, and the timelock's identity is the auction's id, so a shared cutoff or sealing key opens nothing.

`wait_for_auction_result` slept until the cutoff, and so would have missed a cancellation for up to a month. It now polls, at intervals that grow to 5 s. A stream for each waiting bidder would exceed a node's 256 streams.

## Postponement

It shares its code and its event with the outage rule `extend`, so a program that follows `auction_extended` stays right. The maturity moves too, because bids are priced for a term. A halt or a default extension [keeps it](market-rules-check.md).
The total is limited to 31 days. Otherwise a defaulter could keep an escrow from its lenders forever.

## A loan that waits for a later cutoff: built and removed

Until now every event waited only for earlier ones, which ruled out deadlock. Here the loan waits for the auction, and the auction for its pending borrower. I built only the last option.

| Option | Judgement |
| --- | --- |
| Refuse a postponement past a maturity | Any borrowing bidder could block it, and an extension cannot be refused |
| Queue the auction at its original cutoff | It would overtake auctions that are already cleared against the same holds |
| Give the waiting loans the new cutoff as their maturity | A maturity belongs to an auction, not a loan, and the change would have to follow every chain of lenders |
| Default, but keep the borrower eligible | Its lenders default in turn |
| Postpone the borrower as usual, date the award back to the maturity, and let the first queued auction stop waiting once the collection is idle | Chosen |

When no earlier auction is unfinished and no round can proceed, whatever remains pending waits for a moved cutoff, so clearing is the only way on. The limits then leave out the delayed repayment, as they do for a cutoff at the maturity.

The limit is an hour from the maturity to the new cutoff. It is also the price: any auctioneer can defer its own default by that long, without interest, by postponing an auction of its own. An outage of over an hour still defaults the roll-over under `extend`.
Loans of rules version 1 do not wait. If over 512 of those are due while a cutoff is moved, an auction can be cleared before all are collected.

### Why it was removed

It conserved money and never deadlocked in 3,000 random histories, but ledger tests found two wrong results.

1. **A borrower could void its auction after the cutoff.** Only the first queued auction stopped waiting. The limits of a later one stayed provisional, even after its key had committed. If the borrower then ended the wait,
   its default took effect at the maturity, before that cutoff. A cancellation, a postponement beyond the hour and a withdrawal each voided an auction that settled if the wait continued.
2. **Auction ids decided a default.** Two borrowers rolled over 1 s apart, and the first repayment funded the second auction's bid. One outage extended both to the same cutoff, which lost their order.
   A loan defaulted in 11 of 16 runs with different ids, and none under the rule `close`.

| Repair of the first, none built | Judgement |
| --- | --- |
| Refuse those transactions while limits are provisional | A bid in force must stay withdrawable |
| Finalize every queued auction when a wait ends | It drops the corrections from earlier auctions |
| Store each wait, and keep it until the auctions that closed during it have final limits | Preferred. It needs snapshot state. A cancelled auction's escrow must not be dated before those cutoffs, and a new bid must not start a wait behind them |

The second needs moved auctions to be cleared in the order of their original cutoffs. Without the wait, a cutoff that moves past a maturity defaults the roll-over, as in 0.4.0, and every event again waits only for earlier ones.
Both cases remain in `tests/ledger/market/collection/moved_cutoffs.rs`.

## Grace periods

Both wrong results came from one cause: the default took effect at the maturity, but was decided later. So the default must take effect when it is decided.

| Option | Judgement |
| --- | --- |
| Store each wait, as above | Not built. It keeps a wait for a later event, and a rule that breaks the deadlock |
| Move the short borrower's loans to the round at the new cutoff | Not built. Its cash is then free for later loans and bids, and reserving it needs a history of reservations for provisional limits |
| Collect the rest as arrears, and declare the default only at the new cutoff | Chosen. Rounds, reservations and pending accounts are unchanged, and no wait is new |

I had rejected "default, but keep the borrower eligible" because its lenders default in turn. Offering them the same period solves that. The offer is stored, because a lender's round can be postponed until its borrower has paid.
A cancellation does not shorten a period, because a round that runs late must give the same end as a timely one.

The hour now limits only postponements. An outage of a day defaults nothing under `close`, so it must not under the default rule.

**What no rule can give.** An auction that closes before a moved cutoff cannot count the repayment that the moved auction funds, or later bids there would change its awards.
So extensions in one block keep their order. A backlog that extends two cutoffs in different blocks, or unequal `extension_ms`, can still reverse them.

Three seeded properties run on 150 histories each: block times and late keys change nothing, later input changes no award, and ids change no outcome of an outage. Each also checks that nothing is left waiting.

## Checks, with the removed wait

| Removed part | Failures among the 15 new ledger tests |
| --- | --- |
| The loan's wait | 4 |
| The award's earlier effective time | 3 |
| The end of the auction's wait | 4 |
| Original cutoffs, or cancellations, in a snapshot | 2 each |
| 1 ms of the deadline | 2 |

`promise-check` agreed with the ledger in its first run, and diverged in its second. Its model lacked a documented rule, that the repayment of an overdue loan repeats the postponed rounds.
A wait for a moved cutoff lasted long enough to hold such a repayment. With the rule, every loan event of both recordings matches.
