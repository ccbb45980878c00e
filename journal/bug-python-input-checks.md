# Python formatted a float amount, and sealed a bid that could not be withdrawn

**Found** by an independent model tester. `format_amount(250050.0)` returned `2,500.0.50.0`. A bid of version 4,294,967,295 was accepted,
and a withdrawal needs a greater version.

**Cause.** Neither value was checked.

**Fix.** Both raise `FormatError`. It costs one version number.

**Tests.** `test_only_an_integer_amount_is_formatted`, `test_bid_version_leaves_room_for_a_withdrawal`.
