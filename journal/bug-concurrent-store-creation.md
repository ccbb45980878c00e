# Concurrent writers of a new store could disagree on its id

**Found by** one failure of `concurrent_writers_give_one_archive` on a loaded host, with `ReplacedStore`.

**Cause, from reading the code.** One writer found no root. Another then created the root and wrote segments. The first took that for a store that had lost its
root and indexes, and chose a new id.

**Fix.** After finding segments, `Archive::open` reads the root again. A writer creates the root before any segment.

**Test.** That test. The failure did not repeat in 399 further runs without the fix, and no test forces the order.
