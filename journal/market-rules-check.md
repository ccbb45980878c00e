# An independent check of halts, grace periods and refinancing

A model that wrote none of these rules read them, wrote seeded histories, and used the command line. Each fix has a test that failed first.

## Finds

| Trigger | Wrong result | Fix |
| --- | --- | --- |
| A freeze during a halt | A held cutoff is often under 2 s away, so the frozen account's bids stayed and won | Only a cutoff that no halt moves is spared |
| A cancellation or postponement during a halt | `cutoff_too_near` in the last 2 s of each extension | The deadline applies only to a cutoff that no halt moves |
| A cutoff soon after a resumption | It closed before the held auctions whose repayments funded its bids, and with no time to transfer funds | The resumption holds it too |
| A halt or a default extension | The maturity moved, so a lender with a matched debt defaulted a day later | The maturity stays unless the cutoff reaches it |
| An overdue lender postpones an auction without bids | In its grace period it renewed, by refinancing, the loan that would have paid its debt | A postponement's period excludes it, as a default does |
| One outage, and auctions that extend by 1, 2, 3... hours | Each gave another hour of grace, and a lending one gave it to every account | Such an extension has the deadline of a postponement |
| Refinancing under a negative rate | The principal that interest had cancelled used credit forever | A replacement repays only as much principal as it lends |
| An upgraded chain | Its operator could cancel others' auctions without the validators' approval | That needs `operator_controls` |

Reading found all but the last, which a check of access rules reported. The histories found the lost credit too.

## Choices

- **Maturities.** Giving the lender grace until the moved maturity would keep an offer in the state for up to 100 years. The released rule `extend` and a postponement still move the maturity, because a party has asked for them.
- **Lenders in grace.** Excluding them in every period would default a roll-over after an outage or a halt, which the lender cannot cause.
- **Credit.** Freeing it at the replacement would make a later auction's limit depend on which block settles this one.
- **Resumption.** A run of cutoffs that are each under about 4 s apart now moves as a whole.

## What remains

A moved cutoff can still fall behind another cutoff or a maturity on which a bid's funds depend. [No rule prevents that](reordered-cutoffs.md).

A borrower in grace can borrow. It could equally borrow just before the maturity, and the proceeds pay its arrears first, so that is unchanged.

## Checks that found nothing more

- `mixed_operations.rs` mixes refinancing, halts, outages, postponements, cancellations, freezes, key removals, negative rates, rounds of several blocks and deferred books.
  It checks the supply, audits, balances against events, credit, that nothing is left waiting, and a replay with snapshots. About 1,400 seeds passed after the fixes, and the suite runs 16.
- The properties that block times and later input change no award passed on 600 further seeds each. They include no halt.
- On four processes, loans were refinanced across a halt with a killed leader, and then across a crash of all validators at the cutoff. Both audits verified, and the statement added up.
- By reading only: the accumulated skew penalty convicts no honest validator, because its signing stops at least 25 s plus its lag before the total convicts.
  The cost is availability: the last 25 s of accused time take about 42 minutes to clear, in which a validator with an undisciplined source signs nothing.
