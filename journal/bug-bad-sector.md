# One unreadable sector in the index or a sync marker prevented every start

**Found by** an independent model tester, with ext4 on a device that fails reads of one sector until it is written.

**Cause.** These files were repaired with buffered writes of 104 and 24 bytes. The kernel reads a page before it changes a part of
it, so the write failed with the read's `EIO`.

**Fix.** A write that fails so overwrites the unreadable page as a whole, and is repeated. The index entries that this zeroes are
rebuilt when they are read. Pruning punches only whole pages, for the same reason.

**Cost.** None.

**Test.** `a_write_replaces_an_unreadable_page_and_keeps_the_other_pages`, on a model of the page cache, because a real bad sector needs root.
