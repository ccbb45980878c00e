# `node check-data` wrote to the data directory

**Found by** an independent model tester. The check created `wal/synced` if that file was missing, because reading the log opened the marker for writing. The reader now opens it read-only, and takes a missing one for the start of the log.

**Test.** `a_read_only_check_creates_no_sync_marker` in `dalton-storage`.
