# Stated scales and excluded rows were ignored

**Found by** independent model testers. Under "Amounts in US$ millions", 300 was bid as 300.00. Rows with `Include (Y/N)` = `N` or
`Cancelled 10:32` were placed. Credit limits and genesis tables had no such check at all.

**Cause.** The checks compared whole phrases.

**Fix.** They now run for every table and match words and stems in the title, every heading and every unread cell. Two rules refuse by default, so
they need no complete list: a status must be a known live one, and text that differs between rows needs a heading that is known to be descriptive.

Refusing `MM` or `K` everywhere was rejected, because they also mean money market and initials. They count beside a currency or after a word
such as "in". "500 million" in a title is one amount and is accepted.

**Cost.** A descriptive column under an unusual heading must be renamed. Free text such as "client changed his mind" is still not understood.

**Tests.** `a_scale_is_refused_wherever_it_is_stated`, `a_column_that_may_exclude_a_row_is_refused` and
`descriptions_without_a_second_reading_are_accepted` in `crates/dalton/src/input/bid_sheet/tests.rs`.

**Second attempt.** A tester wrote 107 tables without reading the code. The first version accepted 27 of 70 ambiguous ones (0.3.0: 61) and refused 5 of 37 ordinary ones
(0.3.0: 1). One known word made a whole heading descriptive, as in `Place order`, and any number before a scale word hid it. Every word of a heading must now be known,
an empty status is no live one, and only "500 million" with nothing between counts as an amount.
After that, 11 of the same 70 are accepted and 3 of the 37 refused. They are footers with unlisted labels, and scales in other languages or notations.

**Third attempt, undone** (5818a20). It refused all unread text unless its form or its words were known to be harmless, with an option to override that.
On the same tables, which its author knew, it accepted 2 of the 70 and refused 7 of the 37. Another tester then wrote new ones:

| Accepted, of 40 each | 0.3.0 | Second attempt | Third |
| --- | --- | --- | --- |
| Ordinary tables | 34 | 31 | 18 |
| Ambiguous tables | 21 | 2 | 1 |

It refused titles such as `91-day Treasury bill auction`, and users who need the override for every second sheet would always add it.
That tester also found flags written as `1.00` and `0.00` or as `-1` and `0`, which are now refused.

**Why a rest remains.** `Comment` cells with "the client has changed her mind" and "the client has confirmed by phone" differ only in meaning. A rule without a
language model refuses both or neither, and ordinary sheets have such comments. The command lists the columns that it does not read.
