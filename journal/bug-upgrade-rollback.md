# An abandoned upgrade made the old release delete the write-ahead logs

**Found by** an independent model tester, who started 0.3.0 on two of four validators and then went back to 0.2.0.

**How it showed.** 0.2.0 called the logs damaged and replaced them. Neither release committed again.

**Cause.** 0.3.0 wrote a new log record at each start but kept format version 1, and a record that passed its checksum and did
not decode counted as damage. A manifest of a higher version was also "repaired" from a copy of a lower one.

**Fix.** The format version is 2, and both manifests get it before any other write. That is the one check that the released
binaries make. This release refuses a directory if either manifest is newer, and reports intact data that it cannot
decode as an unknown format, in the logs, the pruning record and the secrets.

Raising the version only at the first incompatible write would keep a way back for longer. It was rejected, because the first
proposal under the new rules is such a write, and every present and future writer would have to remember it.

**Cost.** A validator that has started this release once cannot return to an earlier one on that directory.

**Tests.** `versions.rs` in the storage tests.
