# `account onboard` paid twice after a spreadsheet evaluated a reference

**Found by** an independent model tester, on real processes. A table had the reference `="FW-17"`, which exports use to keep a cell as text. A spreadsheet saves that as `FW-17`, and the second run issued the amount again, with status 0.
So did a lookup formula that later gave `#N/A`. The tester wrote the saved tables, and ran no spreadsheet.

**Cause.** The [check of a table's references](bug-onboarding-references.md#a-rewritten-reference) covered only numbers and dates.

**Fix.** It also refuses a leading `=`, `+`, `-`, `@` or `'`, a `#` that no digit follows, and `Err:` with a number. Unwrapping `="..."` was rejected, because an earlier release may have issued the row under the literal text.

**What stays.** A reference that a person or a formula changes into another plain text is a new payment.

**Test.** `a_table_refuses_formulas_and_their_error_values`.

**Cost.** A real reference of such a form needs `money issue`.

## Months in other languages

The tester also suspected that a German spreadsheet saves `MAI2027` as `Mai 27`, which the table accepted as a new reference. Nobody ran one.
The table now refuses the shapes of the default date formats with any word of three to six letters, because a list of languages would stay incomplete. So `INV-17` needs `money issue`.
`a_table_refuses_what_a_spreadsheet_makes_of_a_number_or_a_date` has the cases.

## Leading zeros before the switch

The same tester ran the new command against validators of 0.5.0. `00123` and then `123` were both issued, because only rules version 5 ignores leading zeros, and clients are upgraded first.

Until the switch, the table now refuses every reference that is a number. Refusing only those with zeros would miss a table that an earlier release has issued.

**Test.** `rules_version_4_permits_no_number_as_a_reference` covers the check. Only the tester's script, with the binary of 0.5.0, covers its condition on the rules version.

**Cost.** Such a table waits for the switch, or its rows need `money issue`.

## The error's advice paid twice

An independent model tester of this fix followed its message. Release 0.5.0 had issued a row under the literal text `="FW-17"`, the new message said to write the plain reference, and that counted as a new payment.
Both messages now say first to remove a row that an earlier run has issued, as the issuer's statement shows. The first wording named the member's statement, which the issuer cannot read. `a_bad_row_is_named_before_anything_is_sent` checks that. The ledger cannot link the two spellings, so an operator who ignores the message still pays twice.

## What is open

That tester also saw the table accept both `MARCH1` and `46447`, that date's serial number, and both `R100` and `R100.00`, a South African amount. Nobody ran a spreadsheet on them.
Each of the three rounds of rules on shapes has left such pairs, and the last already refuses ordinary references like `WIRE-10`. No rule on one text can cover every spreadsheet and language without refusing most real references.
[A comparison of recipients and amounts](bug-rewritten-references-and-free-text.md) has since replaced all of these rules.
