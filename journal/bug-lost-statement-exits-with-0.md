# A JSON statement that could not be written exited with 0

**Found by** an independent model tester, who redirected `account statement --format json` to a full disk.

**Cause.** A report keeps its status after a write error, so that a script does not repeat a payment. The whole JSON statement, and the closing balance of the other formats, were printed as a report.

**Fix.** They are printed like the other rows, whose write error gives status 1. Other lookups [were fixed later](bug-commands-contradict-their-pages.md).

**Test.** `test_statement_that_cannot_be_written_fails`.
