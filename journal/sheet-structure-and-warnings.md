# Tables: refuse on structure, quote the rest

**Problem.** Word lists failed in both directions. Seven ambiguous sheets were sent silently: a scale in Spanish, Italian, Dutch, Portuguese or Japanese,
`Amount (EUR)` above `$300`, and a `Tranche` column with two tenors. Three ordinary ones were refused: the title `Thousand Oaks Pension`, the comment
`do not go above 4.25`, and a ladder of 100, 200 and 300.

| Option | Result |
| --- | --- |
| Add the missing words | Rejected. Each earlier addition produced a false refusal, and the next language is still missing |
| Delete every list, and only warn | Rejected. `Amounts in US$ millions` and `Status: Cancelled` would be sent, and a warning does not undo a bid |
| Refuse every title or unread column without `--expect-total` | Rejected. Most real sheets have one, and a file as users save it must work |
| Structure first, a short list, and a warning for all other text | Chosen |

**Changes, and what each fixes alone.**

- One comparison covers the currencies of the title, the heading, the amounts and cells that hold only a currency. A sign agrees with the codes that it can stand for.
- A column of different durations is refused under any heading. The duration parser decides, so this needs no list.
- The two exclusion lists (33 and 11 entries) became one of 20, without `not`, `hold`, `pending` and other words of ordinary comments.
- A capitalized singular scale word before another capitalized word is a name, unless a unit is expected there.
- A row that sums the others is a bid if its rate is outside their range, and is neither their sum nor 0. A noncompetitive row counts as rate 0, because
  `SUMPRODUCT` treats it so, and the weighted average would otherwise look like a ladder's next step.
- The warning quotes all unread text beside the count and the total, for genesis and limit tables too. `--expect-total` makes that comparison binding.

**Cost.** A comment such as `on hold` or `pending` was refused, and is now sent with a warning. Under a `Status` heading it is still refused.

**Later.** That cost was a wrong answer, and needless: as a whole cell, those words are never an ordinary comment. They are refused again (`a_comment_that_is_only_a_status_excludes_its_row`).
Free text that excludes a row stays open, because only the third option above covers it. Its deleted test, `known_issue_free_text_that_excludes_a_row_is_not_understood`, is back.

**A time with a zone annotation** had a similar cause: `jiff::Timestamp` accepts `[Europe/Berlin]` and ignores it. The text is now also parsed as a `jiff::Zoned`, which
refuses a contradiction, a skipped local time and an unknown zone. It uses the system's database, because a bundled one would age with the binary.

**No rule separates free text.** `do not go above 4.25` must be sent, as an independent model tester's sheet demands, and `the client has changed her mind` must not. Both are a sentence in an unread column of one row, and differ only in their meaning.
For any finite list there is a sentence of either kind outside it, so a rule either refuses ordinary comments or sends some excluded rows. `--expect-total` is the user's statement of that meaning.
