# `account onboard` paid twice, or not at all, with status 0

An independent model tester found both with ordinary tables.

- A spreadsheet saved the reference `48151623420017` as `4.81516E+13`. Repeating the command issued every earlier amount again.
- A row whose reference belonged to another payment counted as paid whenever its account already existed.

**Cause.** The reference's text is the only guard against a second issue, and the ledger kept only its hash. So the command guessed from the account's age whether a used reference was its own.

## A used reference

| Option | Verdict |
| --- | --- |
| Search the issuer's statement | Rejected. It reads all history, needs archives after pruning, and misses another issuer's payments |
| A query for a reference | Rejected. A new private query in every client, for what the result can say |
| Record a hash of the direction, account and amount, and give `reference_in_use` unless it matches | Chosen, under rules version 5 |

`payment_already_applied` now proves that this account got this amount. References of rules version 4 have no such record, so they give `reference_in_use`: a false failure is the safe side.

## A rewritten reference

The first idea was to refuse the exponent, as the column of amounts does. That leaves digit groups, dates, digits that are rounded to zeros, and lost leading zeros, which no later run can detect.
An account-level guard, such as "never the same amount twice", would not depend on spelling, but an operator cannot read the account, and the ledger cannot tell an onboarding from a real second payment.

So the table accepts a number only as plain digits that show no rounding, and no date. The ledger ignores a number's leading zeros, as it ignores letter case. Each rewriting is then refused or issues nothing.

**What stays.** A date with a month's name in another language than English is not recognized, but the numeric date from which a spreadsheet makes one is refused at the first run.

## What a second tester broke

An independent model tester ran the first fix across a real upgrade, and found three faults.

| Fault | Cause | Fix |
| --- | --- | --- |
| `00004711`, paid by 0.5.0, was paid again as `4711` | The old hash includes the zeros, and I had accepted that as too rare | A number is looked up among the old hashes with each count of zeros, at most 128 |
| Against nodes of 0.5.0, an unpaid row of a new account counted as paid | I had deleted the guess from the account's age, but clients are upgraded before the nodes | It is back. It cannot cover an existing account, so that fault lasts until the switch |
| A repeated old table stopped at its 64th row, and never paid an added one | Each old reference now fails, and 64 consecutive failures end a run | `reference_in_use` concerns one row, and ends no run |

**Tests.** `a_used_reference_reports_an_applied_payment_only_for_the_same_account_and_amount`, `two_owners_onboard_a_spreadsheet_and_learn_of_a_reused_reference`, and those of `input::reference`.

**Cost.** 16 more bytes of state per payment, and a result that clients of 0.5.0 cannot decode. One in ten real references of 16 digits ends in 0, looks rounded, and needs `money issue`.
