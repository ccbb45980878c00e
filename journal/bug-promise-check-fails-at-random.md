# promise-check failed at random on a correct ledger

**Found by** CI, and then by repeating its step. The check had passed the four CI runs before.

## A recording without a default

`test_omitted_default` raised `StopIteration`: the recording had no `loan_defaulted` event to remove. The tests tamper with a recording of random load, and assume that it has each case.
No loan defaults for 5 minutes after a halt, and the first halt comes after 35 s, so defaults are few and clustered. Three recordings had 5, 28 and 34 of them.
They also had only 5 to 8 cancellations, 8 to 14 postponements and 10 withdrawals, which other tests need.

**Fix.** The first recorder causes these four cases with accounts of its own (`recorder/rare_cases.py`), and repeats each until the ledger reports it. The local run waits for that before it injects faults.
The random load and every test are unchanged.

Rejected: skipping a test without its case, which would test nothing; and a recording in the repository, which has 200 MB and follows every change of format.

## A wrong model of a postponement

One of the same three runs failed `auction_controls`, `auction_lifecycle` and `signed_state`. A halt held a cutoff, and the auctioneer postponed it 25 ms before it, to 1,083 ms after the block.
The ledger answered `invalid_auction_times`, because every cutoff needs 2 s of notice. The model expected `applied`.
Without a halt a postponement is possible only until 2 s before the cutoff, so the notice follows, and neither the model nor `docs/auction-rules.md` stated it.

**Fix.** Both state it now. `tests/test_held_postponement.py` fails without it, and the failed recording passes offline.

**Cost.** The first phase of a local run can take a few seconds longer. The product is unchanged.

## A postponement after a recovery

CI failed `auction_controls`, `auction_lifecycle` and `signed_state` once more. The run's chain recovery voided an auction with `shares_lost`, and the auctioneer postponed it over 2 s before its cutoff.
The ledger answered `auction_already_cancelled`, as `docs/ledger.md` says for rules version 5. The model knew only cancellations, and expected `applied`.

**Fix.** The model refuses every control of an auction that is no longer open. `tests/test_voided_auction_controls.py` fails without it. The product is unchanged.
