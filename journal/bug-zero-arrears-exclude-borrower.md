# A borrower that owed nothing was excluded for arrears

This was a lead of an independent model tester. A defaulted loan with a negative rate accrued until it owed 0. Its borrower's auction was still voided with `auctioneer_in_arrears`.

**Cause.** The exclusion asked whether the account has a defaulted loan. Only a payment ends that status, and without a receipt no round runs.

**Fix.** Under rules version 3 the exclusion asks whether those loans owe anything at the cutoff. Ending the loan in its daily visit was rejected, because an outage would then change the awards.

That left the loan `defaulted` until the next receipt. It kept using its credit line, its interest could exceed the principal, and an account with over 16 such loans stayed excluded.

## Rules version 4: the loan ends

The first millisecond at which a loan owes 0 has a closed form, so its end can be an event of the timeline. Only the last option was built.

| Option | Result |
| --- | --- |
| Store a receipt of 0 at that future time | A transfer joins its recipient's last receipt, so it would count in the future. Each payment also leaves an outdated receipt |
| Schedule a round when the time is reached | A round loads all defaulted loans of its accounts. With `n` distinct times that is `n^2` steps, and rounds run one at a time |
| End a loan once its own borrower is not pending | Needs a stored cursor, and a search of the debt graph per loan |
| End loans in order of time, after every earlier collection and cutoff | Chosen. Its index follows from the loans, so snapshots are unchanged |

**Cost.** An unrelated auction that opens slowly delays the event, and the later auctions in which that borrower takes part. It changes no amount or time.

A round skips a loan that has reached 0. It used to end it at once, without waiting for an earlier award that should have paid it.

**Tests.** `zero_arrears.rs`. Three were seen to fail without the change: the status, the exact millisecond, and 17 loans that end in an outage. `promise-check` models the rule with exact fractions, in a unit test only, because no recording lasts the hours that a loan needs to reach 0.
