# The check for a mistyped account failed good statements

**Found by** an independent model tester, on real processes, twice. Both were regressions of `account statement` and `account get --at` for a balance of 0.

| Showed as | Cause | Fix | Test |
| --- | --- | --- | --- |
| Without a quorum, an archived period timed out | The check read the current state | A statement with an entry needs no check. If the check times out, the command prints a note and the archives' answer | `test_archived_period_with_a_balance_of_zero_needs_no_quorum` |
| "Not registered", just after the registration's certificate | The validators that answered had not committed it | The absence must hold after a later block | `test_past_balance_does_not_deny_a_registration_that_validators_have_yet_to_commit` |

**Cost.** During an outage, an empty answer comes only after `--timeout`, and a mistyped account gets it too, as with `--archive`. A mistyped account is reported after the period has been read.
