# Collection of loans

## Problem

Release 0.2.0 collected each loan in full or not at all, in the order of its auction's id, which is a hash. An account that had lent what it
had borrowed defaulted whenever its debt came first. A loan defaulted while the auction that refinanced it was being opened. A borrower
that was 8 cents short paid nothing and could spend the rest.

## Options

Only the last three were built. The others failed on paper, on the case given.

| Option | Fails when |
| --- | --- |
| Retry unpaid loans until none can be paid | A cycle without cash pays nothing, and a short borrower pays whichever loan is first |
| Pay pro rata from the cash, and repeat with the receipts | One cent settles a cycle of 10,000,000.00 in a billion passes |
| Net each account's position | A default further up makes the net positions wrong |
| Solve the linear system of the defaulting accounts | It is cubic, and cannot be divided among blocks |
| Start from full payment and lower it; past a limit an account pays only its cash | A and B owe each other 5,000.00, and A owes C 0.04 and has 0.02. After 100 blocks the 2 cents were still circling, and C had nothing. |
| The same, with one account at a time overestimating its shortfall before that limit | C has its 2 cents within those 100 blocks. But if A owes C 1.00 and has 0.50, C gets 0.49 at the maturity, and defaults on a debt of 0.50. |
| Lower the payments, and after 256 revisions solve the linear system of only the short accounts concerned | Chosen |

The wrong guess was that arrears would finish whatever the limit left. They repeat the same round with the same cash.

The linear system was also rejected too early. Every loan has an auctioneer as one party, so eliminating the bidders first is cubic only in the short auctioneers.
Its solution is rounded as one flow, because a cent that rounding leaves over would circle as slowly as the original shortfall.

A direct solution first ran in one block, and later blocks were charged its steps. In a development build on a busy host it took 27 ms for 50 accounts that all
owe each other, and 104 ms for an auctioneer with 3,200 bidders. It had a limit on operations, because the cubic case would otherwise stall block execution.

On 1,002 networks of under 30 accounts, with debts of up to 2^64 cents, a solution in exact fractions covers 4,609 accounts. The ledger found none of them
short, and paid each within 3 cents of that solution. No account was in more than 9 direct solutions. On 100 of the networks, the overestimate made 38 of 472
covered accounts short. The promise check's model gave the ledger's losses and step count on all 1,002.

## No limit on a direct solution

Beyond 131,072 operations, or 32 solutions of one account, an account paid only its cash, and its solvent lender could default. A higher limit only moves that case, and
none lets a few auctioneers stall every block. So the solution is now state that any block resumes. Development build on a busy host, with accounts that all owe each other:

| Short accounts | Steps of the direct solution | Their time | Steps with the revisions before it |
| --- | --- | --- | --- |
| 50 | 110,836 | 98 ms | 763,686 |
| 80 | 348,151 | 304 ms | 2,007,111 |
| 150 | 1,773,804 | 1,255 ms | 7,572,354 |

Persistent maps make it over three times slower in total, but a block's 4,096 steps take under 4 ms on average. The limit of 32 also ensured termination. That now follows from
solving exactly for every account that has been short: the first version dropped a covered account and never took it back.

20,000 new random networks all terminated, and no short account kept funds. On 600 of them the promise check's model gave the same losses and step counts. A solution in exact fractions covers 1,166 of their
borrowers: none was short, and every account's net result was within 3.2 cents. Gross payments between short accounts can differ far more, because a nearly closed cycle multiplies a rounded cent.

## Two more receipts to wait for

- A loan of rules version 1 that a hold postponed paid its lender after that lender had defaulted.
- A delayed auction cannot default its own parties, which wait without a deadline. It could default a third account: the escrow that it returns pays its auctioneer's arrears, and the
  lender of those arrears did not wait. A round now includes the accounts that are in arrears to a short one. Including all defaulters would let one of them slow every round.

The test of each fails without its change.

## Smaller decisions

- **A loss never decreases.** Rounding each share afresh is not monotonic: a smaller payment can give one lender a cent more, after that
  lender was already found short. Rounding every share down leaves a short borrower with cents.
- **The round takes the cash and pays out net amounts.** A cycle's payments cannot be applied one by one without a negative balance, and a
  transfer between two blocks of a round must not leave it unfunded.
- **Reserving is a subtraction, not a move of funds.** Moving them would take one step per borrower in the maturity's block. Two bitmaps by
  account index keep other senders away from the maps of debts.
- **Receipts are collected by a round, not by the transfer.** One transfer to a borrower with 3,200 loans would emit 3,200 events.
- **The wait has no deadline.** The first version ended it after 15 minutes and 320 blocks. Another auctioneer's books, filled by accounts with 1 cent and
  sharing one bidder with a roll-over, could outlast any such deadline. The deadline also defaulted a borrower with twice the funds that it owed, because
  two later auctions kept its whole hold. A round now releases the part that no auction can use.
- **No write-off.** It would let a borrower leave its account empty for 90 days and keep every later receipt. An unpaid loan keeps its slot instead.
- **Principal first,** as in a repayment. `Loan` keeps its encoding, so earlier certificates and archive indexes need no second format.

## Cost

The host was busy, with a load average above 30 on 32 cores. `measure_execution` ran seven times per row, alternately, and once under Callgrind
with `--accounts 100000 --blocks 100 --warm`. "After" includes the release's other changes to execution; this one was not measured alone.

| Build | Median block, best to worst run | Instructions per transfer |
| --- | --- | --- |
| Before | 1.96 to 3.37 ms | 1,364 |
| After | 2.16 to 4.71 ms | 1,432, and 1,424 with the check of repayments moved out of line |
| After, `--arrears` | 2.07 to 3.74 ms | |

In `measure_auctions`, an idle block takes 4 µs with 800 or 8,000 lenders. Their maturity takes 4 and 40 blocks, with a median of 1.4 and 1.7 ms.

## Checks

A property test compares random networks of five accounts with an iteration in floating point. It repeats each in another order and among up to
4,095 unrelated loans, which move the block boundaries, and requires the same payments to the cent, also after restarts from snapshots. It passed 100
cases. Three deliberate faults failed the tests: giving the whole loss to the first lenders, not passing a postponement on, and reserving a round's cash twice.

The promise check predicts each collection's block and amount. A run with faults had 133 collections at maturity, 29 of arrears, 19 defaults and 10
postponements, and no difference.
