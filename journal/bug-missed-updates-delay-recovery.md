# Each missed configuration update delayed a recovery

**Found by** an independent model tester on real processes. Release 0.3.0 has it too.

**How it shows.** One of four validators misses 30 s at 15 transactions per second. A second one fails, and the first returns to
complete the quorum. The table has the time from its return to the first new block, with round trips of 160 ms. The limit is 2 s.

| Missed updates | The tester's processes, on a shared host | Simulator |
| --- | --- | --- |
| 0 | 0.84 s | 0.90 s |
| 1 | 1.34 s | |
| 3 | 2.15 and 2.16 s | |
| 5 | 3.06 and 3.86 s | 2.45 s |
| 8 | | 3.33 s |

**Cause.** The block fetcher discarded blocks of later epochs, and requested none until the current epoch's last block had executed.
Each epoch therefore cost a round trip for its blocks and one for its batches.

**Fix.** While the quorum waits for the validator, it keeps the later blocks that its sources send, and asks their sender for the listed batches at once.
Each block takes the usual checks when its epoch starts. These requests have no timeout, so an invented block cannot make an honest source fail.
The scenario recovers in 1.0 to 1.4 s over 20 seeds.

**Cost.** Up to 4 MiB of memory. What exceeds that, or is displaced by a Byzantine source, is fetched epoch by epoch.

**Test.** `quorum-needs-validator-that-missed-updates.toml`.
