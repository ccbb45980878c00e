# Three client commands differ from their pages

**Found by** an independent model tester, on real processes.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| Usage errors and `--help` print the `pin-value` of a PKCS #11 URI | `clap` quotes arguments and variables | Errors are redacted, and help omits the value of `DALTON_KEY` | `usage_errors_and_help_omit_the_pin_of_a_pkcs11_uri` |
| A repeated `auction create` exits with 2 after its cutoff, without the id | The command validated the terms first | With a reference and a past cutoff, the ledger decides. A new reference then gives status 3 too | `repeated_creation_and_unregistered_account_have_their_documented_statuses` |
| The statement and the loans of an unregistered account are empty, with status 0 | No check | Status 7, as for `account get --at`. It costs two lookups if the opening balance is 0 or the list is empty | The same |
