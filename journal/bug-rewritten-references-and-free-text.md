# Two lists of refused shapes could not be completed

Both faults had the same cause: a table was accepted unless it matched a list, and every round of testing found a form outside it.

## References in `account onboard`

The [rules on a reference's shape](bug-onboarding-formula-references.md#what-is-open) refused `WIRE-10` and `2027-0001`, and still paid twice when `MARCH1` became `46447`. They are deleted.
A row now needs `--allow-repeated-amounts` if its account has received the same amount with another reference.

| Source of the earlier issues | Verdict |
| --- | --- |
| A new operation that the ledger refuses for a known recipient and amount | Atomic, and covers all issuers. But the state has no such record for rules version 4, whose tables accepted every shape, and it protects nothing before the switch |
| A query of the same record | The same gap, and one signed lookup per row |
| The issuer's statement | Chosen. It works under every rules version, and only a table with an existing account reads it |

An issuer cannot read another's statement. The supply shows how much the others have issued, so a row of at most that amount for an existing account needs the option too.

A model reviewer found that this alone lost a protection: a table that is rewritten before its first run issues under `4.81516E+13`, and `money issue` with the real reference then pays again.
So a number with an exponent and an error value, which no bank uses, are still refused. Other rewritings before the first run are not detected.

**Cost.** Without an archive, the statement is a scan of all blocks. **What stays.** A transaction of a killed run can still commit for 30 s, and the check does not see it before it does.

## Free text in tables

A comment such as "the client has changed her mind", or the title "Importi in migliaia", gave only a warning.

| Option | Verdict |
| --- | --- |
| More refused words | Never complete |
| Refuse all text that is not read | Complete, but refuses every sheet with a title or a column of traders |
| Accept only neutral words, numbers and names | Chosen. A missing word costs one `--ignore-notes`, and no money |

**What stays.** A remark that is written as a name passes: one word in a column of names, or capitalized words before `Bank` or after `by`.

### Titles

A model tester had 13 of 22 harmless titles refused, such as `Goldman Sachs` and `Auction bid form`, so users would always have passed the option. Titles and headings now accept unknown words, except where a unit is expected:
after a preposition, beside a currency, in brackets, or in another script. Cells keep the strict rule. So a title that excludes the whole sheet in an unlisted word, or states a scale as a bare unlisted word, again gives only a warning.
