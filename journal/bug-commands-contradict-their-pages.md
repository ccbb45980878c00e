# Wrong statuses and messages of commands

**Found by** an independent model tester, on real processes. The tests are in `python/tests/test_commands.py`.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| A lookup whose output cannot be written exits with 0 | The status was kept so that no script repeats a payment | It is kept only once a transaction was sent | `test_lookup_that_cannot_be_written_fails` |
| A lookup with `--key` ignores `DALTON_ACCOUNT` | The variable was read only with `DALTON_KEY` | It applies to both | `test_lookup_uses_account_variable` |
| `--sheet` with `--propose` ends with "Succeeded" | A saved proposal counted as a success | It ends with "Proposed", and JSON has `proposal_count` | `test_proposed_sheet_is_not_reported_as_succeeded` |
| A repeated `transaction submit` exits with 1 | The certificate file of the same id exists | That file counts as saved | `test_proposal_can_be_submitted_again` |
| `key generate --output PKCS11:...` writes a software key to a file | The scheme was case-sensitive | Any case, and leading spaces, match | `test_pkcs11_uri_never_becomes_a_key_file` |

**Cost.** A script that read `success_count` after `--propose` with a sheet must read `proposal_count`.
