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
