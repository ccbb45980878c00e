# One address starved others' lookups of stored blocks

**Found by** an independent model tester. With 4,000 connections of one anonymous address, another's lookups took 5 s or failed as `overloaded`.

**Cause.** Each connection had one entry in a disk thread's first-in, first-out queue, so an address had as many as connections.

**Fix.** `Blocks::read_disk` takes the turn of the running task's address, for every lane, and holds it until the read starts. No caller passes
the address, so none can omit it. The wait runs in a task of its own: in the client's task, a granted disk thread would stay idle while
that address's other tasks run. At an archive, one address holds at most 12 of the 16 lookup slots.

**Cost.** An address with many concurrent lookups reaches the timeout of 5 s before others do.

**Test.** `a_disk_read_overtakes_the_reads_of_another_address`. The archive's part has no test of its own.
