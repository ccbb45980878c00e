# Rows above a sheet's header were ignored

**Found by** an independent model tester. Release 0.3.0 has it too. `auction bid --sheet` exited with 0 and left out a mistyped bid or a first section above the header.
It also sent a sheet with the title `CANCELLED - DO NOT SEND`.

**Cause.** A title row was refused only if it was a fully valid record, or stated a scale.

**Fix.** In every table, a title row is also refused if it has an amount in the amount's column beside another number, or below a heading of that column.
So is one that becomes a record when one cell that is no label is corrected. A few words and phrases in a title refuse the table, as does another auction's id in a sheet's.

**Rejected.** Refusing every number in the amount's column would refuse `Offering,500000000`. The word list for rows has `not` and `pending`, which ordinary titles use.

**First version.** Any second number in the row counted, so a second tester's `Ref,2027001,Rev,0` was refused. It also missed an unreadable amount, as in `1,5m,4.1%`.

**Cost.** A title such as "late bids are void" must be removed, as must `Previous auction,ID`. A mistyped row that starts with a label, such as `A1,500000,NC`, still passes as a title.

**Tests.** `a_mistyped_bid_or_a_section_above_the_header_is_refused` and `a_title_that_excludes_the_sheet_is_refused` failed before the fix. `titles_with_labelled_values_are_accepted` guards ordinary titles.
