# With one archive down, the Rust client could not report a pruned transaction as expired

**Found by** an independent model tester. `transaction get` timed out after 45 s, although the running archive held every block.

**Cause.** The client started its proof of absence only after every archive had denied the transaction. The proof verifies each block of
the transaction's lifetime, and needs no particular archive.

**Rejected.** Starting the proof after any failure. A brief overload of the only archive would then start a scan of up to 200 MB for each lookup.

**Fix.** One denial starts the proof. If the scan finds the transaction, the lookup retries as before.

**Cost.** If one archive wrongly denies a transaction while the others fail, the client scans blocks in vain.

**Test.** `one_running_archive_proves_that_a_pruned_transaction_has_expired` in `dalton-node`.
