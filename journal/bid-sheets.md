# Bid sheets with two readings

**Problem.** Release 0.2.0 sent unintended bids, with exit status 0, for four ordinary sheets: one with a deleted row, one with a total row, one with
`auction` and `action` columns, and one with `4,25` unquoted before a comment. It refused unambiguous ones: `150.000,00 €`, `Rate (bp)` and a `Desk` column.
A bid is sealed, so nobody sees the mistake before it wins.

| Fault | Chosen | Rejected, and why |
| --- | --- | --- |
| Row numbers as ids | Compare with the sender's ids on the ledger: such a sheet replaces every earlier row or none. This also catches an inserted row at the same version, of which only the last row was placed, as a duplicate | Requiring `bid_id` breaks documented sheets. Ids hashed from the content turn each amendment into a second bid. Withdrawing the surplus ids could cancel a bid that was placed separately |
| Totals | A label alone, or the sum of the other amounts with a second indication: a label word, an empty row before it, or a rate within the range of theirs. `--no-total-row` overrides the last two; a `bid_id` does not, since a spreadsheet fills ids down | The sum alone refuses 100, 100, 200. Labels alone miss other languages. Skipping the row drops a bid when the guess is wrong |
| Unquoted commas | Join the cells and parse the row again. If that also is a valid row, refuse it | Refusing every numeric comment refuses `100,4.0,25`, which has one reading. Joining without a text column or a leading zero refuses a stake of 1 with a bond of 500 |
| `cancel` rows | An error that names `auction withdraw` | A sheet that both withdraws and places can fail in part, and leave both bids in force |
| Other columns | Not read, and listed in a notice, unless they select rows, scale values, differ in a property of the auction or resemble an absent column | Refusing them all was the fault. The genesis tables stay strict, because a genesis cannot be amended |
| Other encodings | `chardetng` names the probable one in the error | Decoding by a guess |

None of the rejected options was built. The comparison with the ledger waits for the next block, since validators that lag by one could omit a bid that an
earlier command has just placed. A sheet with ids and no actions does not wait.

The first version of the comma check reported only its first reading. For `1,150000,4,25` that was `150000,4`, not the intended `4,25`, so it now lists all.

## Variants

Six sample files were rewritten in other encodings, delimiters, number formats and layouts, and some were damaged on purpose. Each ran through the real command.

| Sample | Variants | Expected result | Refused | Other |
| --- | --- | --- | --- | --- |
| Sheet with ids | 63 | 49 | 14 | |
| Sheet without ids | 46 | 30 | 16 | |
| Accounts | 64 | 34 | 28 | A header alone gives no accounts; 1 failure of the measuring script |
| Validators | 62 | 40 | 15 | 6 changed names or empty optional cells, read as written; 1 failure of the measuring script |
| Credit limits | 61 | 33 | 28 | |
| Round-trip matrix | 57 | 29 | 28 | |

No number was misread. These refused variants had unchanged content: full-width brackets in a heading, now accepted; exponents, still refused because a
spreadsheet rounds them; `1,500` with no other amount to show the separator; and a matrix with its name column moved or with an extra column.

**The sum alone is now refused.** With the rule in the table, an unlabelled total directly below its rows became a bid if its rate was outside their range, for
example 0%. That doubled the amount at the worst rate. Refusing 100, 100, 200 costs its bidder one option, which the error names. No rule can do better, because such a total
is identical to a bid.
