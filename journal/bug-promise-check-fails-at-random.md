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

## A comparison of the model with the ledger

To find the other cases, we read the model beside the ledger. We also ran the recorder's workload against the ledger crate alone, on a virtual clock with random outages, halts and recoveries, and compared results, events and balances.
Up to half of the runs had more negative rates, equal maturities or extensions than the recorder has. That harness was temporary, and is not in the repository.
The model failed 49 of 300 runs before these fixes, and none of 295 new runs after them. The ledger followed the documents in every case.

| Case | Wrong model | Failed runs | Test that fails without the fix |
| --- | --- | --- | --- |
| Two auctioneers have closed auctions | It required the order of the whole queue. An auction waits only for its auctioneer's, and for those that share a lender. The rare cases' own auctioneer made this frequent. | 48, and 1 of 10 real ones | `test_settlement_order.py` |
| A refinancing at a negative rate leaves an active loan that owes 0 | It collected that loan although another refinancing had locked it. It also took the borrower as pending, which only reading showed. | 1 | `test_replaced_loans.py` |

Reading the tampering tests showed four more assumptions. None had failed a run yet.

| Test | Assumption | Fix |
| --- | --- | --- |
| `test_money_created` | The last account that the readback queries is registered. One of five recordings had an expired registration among 110. | It takes the last registered one |
| Those of `find_collection` | A payment with interest until the maturity is a collection. A repayment in a grace period has that too. | It takes a loan that nobody tried to repay |
| Those of `find_complete_auction` | An auction with a complete close has closed. A recovery can void it before its cutoff. | It requires a closing block |
| The same, and those of `accept_late_bid` | A close is complete. Restarts make nearly all later ones partial, so a recording had as few as 4 complete auctions, all in its first seconds. | The rare cases repeat an auction until its close is complete, and send it a late bid |

`docs/ledger.md` also gave an outdated formula for the hash of a revocation. The ledger, the model and `docs/formats.md` agreed.

Three unlikely cases remain, which no run reached:

- The model accepts an extended cutoff up to 500 ms after the expected one. The largest shift was 350 ms.
- It records no receipt at exactly the maturity of an auction that awaits its settlement, whereas the ledger does.
- `test_redemption_that_ignores_the_role` needs a successful redemption. Five recordings had 6 to 25.

## Reads at a validator without a recent commit

Four runs failed `private_reads` at the same time, while five clusters and a sweep of simulations shared four cores. Commits paused for seconds, so the validator answered 503, as it must.
The check took that for a wrong decision about access.

**Fix.** It repeats such a request for up to 60 s, and judges the first other answer as before. `tests/test_private_reads.py` shows both limits.

Two other runs on starved cores exceeded the 15 s that even `--report-timing-only` enforces. That limit is unchanged.
