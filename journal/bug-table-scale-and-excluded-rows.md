# Stated scales and excluded rows were ignored

**Found by** independent model testers. Under "Amounts in US$ millions", 300 was bid as 300.00. Rows with `Include (Y/N)` = `N` or
`Cancelled 10:32` were placed. Credit limits and genesis tables had no such check at all.

**Cause.** The checks compared whole phrases.

**Fix.** They now run for every table and match words and stems in the title, every heading and every unread cell. Two rules refuse by default, so
they need no complete list: a status must be a known live one, and text that differs between rows needs a heading that is known to be descriptive.

Refusing `MM` or `K` everywhere was rejected, because they also mean money market and initials. They count beside a currency or after a word
such as "in". "500 million" in a title is one amount and is accepted.

**Tests.** `a_scale_is_refused_wherever_it_is_stated`, `a_column_that_may_exclude_a_row_is_refused` and
`descriptions_without_a_second_reading_are_accepted` in `crates/dalton/src/input/bid_sheet/tests.rs`.

**Second attempt.** A tester wrote 107 tables without reading the code. The first version accepted 27 of 70 ambiguous ones (0.3.0: 61) and refused 5 of 37 ordinary ones
(0.3.0: 1). One known word made a whole heading descriptive, as in `Place order`, and any number before a scale word hid it. Every word of a heading must now be known,
an empty status is no live one, and only "500 million" with nothing between counts as an amount.
After that, 11 of the same 70 are accepted and 3 of the 37 refused. They are footers with unlisted labels, and scales in other languages or notations.

**Third attempt** (`unread_text.rs`). Both earlier ones listed what to refuse, so each missing word placed a bid. Now all unread text is refused unless it is recognized: a column whose
cells all have one form (numbers, names or one value), or a title, heading or comment of listed harmless words. A missing word costs a refusal, and `--ignore-text` accepts one
column or the title. Refusing all unread text would close the case, but titles and descriptive columns are documented as accepted.

| Of the same 107 tables | Second attempt | Third |
| --- | --- | --- |
| Ambiguous ones accepted, of 70 | 11 | 2: footers labelled `Max` and `Limit` |
| Ordinary ones refused, of 37 | 3 | 7, each with the option that accepts it |

These tables were known when the rule was written, so new ones will be refused more often. Most free comments need the option.

**Tests.** `free_text_that_excludes_a_row_is_refused`, `a_scale_in_unknown_wording_is_refused` and `a_column_with_unknown_text_is_refused`.

**Why a rest remains.** `Max` or `Gone Away` in a column of names can be a client's name, and `for bid 2` a harmless comment. The same bytes then have both readings, so no rule
that accepts such a column can refuse only one. **Expected to fail:** `known_issue_an_exclusion_in_the_form_of_a_name_is_accepted`.
