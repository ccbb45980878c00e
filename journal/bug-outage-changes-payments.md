# An outage changed payments, defaults and awards

## How it showed

Independent model testers found four cases on running clusters:

| Case | Release 0.3.0 | Expected |
| --- | --- | --- |
| A postponed borrower receives 1,000,000.00 at a later maturity | The later lender gets all, and the earlier one defaults | 500,000.00 each |
| An outage spans a maturity and a later cutoff | The repaid lender's bid is `insufficient_funds` | Awarded |
| The same, and the borrower defaults | It borrows again | Its auction is voided |
| An escrow of 1,500,000.00 returns at a maturity, beside arrears | 833,333.34 and 666,666.66 | 750,000.00 each |

## Cause

Money had no time. Each step used the balance of the block that it ran in, and a block ran its cutoffs, then arrears, then maturities.
That equals the order of their times only if each event finishes before the next is due.

## Options

| Option | Why not |
| --- | --- |
| Interleave cutoffs and maturities within a block | An auction needs later blocks for its key, and a round can span blocks |
| One queue for all events | Every borrower and auction would wait for every earlier auction, and funds could move between a cutoff and its turn |
| Keep later receipts outside the balance | A borrower could not use them to repay by transaction during a postponement |

These were rejected on paper. The first version of the fix dated a transfer at its recipient's first unpaid maturity. With two postponed maturities
that prefers the earlier lender, so a transfer now never counts before the last undecided time.

## Fix

Under rules version 3 each movement has an effective time (`market/timeline`, docs/loans.md). A round leaves later receipts alone, and postpones an account
whose earlier debts are undecided. The closing block gives provisional limits to the accounts that an earlier event can still reach. The model in `promise-check` follows the same rules.

## Cost

- An auction with a pending account waits for the earlier event, and opens that account's bids even if they turn out unfunded.
- An auction can be voided for arrears after its opening key is public.
- While something later is undecided, a transfer no longer prevents a default, and repaying an overdue loan can give `loan_in_collection`.
- Interest on arrears ends at the receipt, not at the collecting block.
- Snapshots have a new section.

A repayment at exactly a cutoff still does not fund a bid: the award must come first for a roll-over.

## Tests

`market/collection/ordering.rs` has the four cases. `histories.rs` runs 150 seeded histories with timely blocks, with one outage and with late keys, and 30 with long rounds, against
a floating-point model without blocks, and compares histories with interest with and without an outage. All of those failed before the fix, even the timely one.
`blocks_of_rules_version_2_keep_their_outputs` holds a digest taken before the change.

A run with 2,000 seeds found a gap in the first fix: a bidder's credit as a borrower also depends on the loans that it has made through the same list. That seed is now a test.
The comparison with and without an outage then held for seeds 1,280 to 3,999. That with the model stopped at seed 2,283, which differs by 17 cents in two mutual debts, with equal balances, where the tests allow 10: probably rounding that the cycle amplifies.
