# An unclosed quote merged two rows

**Found by** independent model testers, in bid sheets, credit limits and both genesis tables. Row 1 got the values of row 2, which vanished.

**Cause.** The check refused a cell only if its later lines were a whole valid row. The next row's first quote ends the cell early, so they rarely are.

**Rejected.** Strict RFC 4180 parsing: two ditto marks form a valid quoted cell. Refusing every line break: spreadsheets save comments so.

**Fix.** A cell with a line break is refused if it has a delimiter and a digit, if its row has a leftover quote, or if it has no text. The check
moved to the table reader, and also covers the title and the header, whose unclosed quote swallowed the first row.

**Cost.** A comment of several lines with a comma and a digit is refused, with its line.

**Test.** `errors_name_the_line_or_the_column` in `crates/dalton/src/input/records.rs`.
