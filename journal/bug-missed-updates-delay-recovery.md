# Each missed configuration update delays a recovery

**Found by** an independent model tester on real processes. Release 0.3.0 has it too. It is not fixed.

**How it shows.** One of four validators misses 30 s at 15 transactions per second. A second one fails, and the first returns to
complete the quorum. The table has the time from its return to the first new block, with round trips of 160 ms. The limit is 2 s.

| Missed updates | The tester's processes, on a shared host | Simulator |
| --- | --- | --- |
| 0 | 0.84 s | 0.90 s |
| 1 | 1.34 s | |
| 3 | 2.15 and 2.16 s | |
| 5 | 3.06 and 3.86 s | 2.45 s |
| 8 | | 3.33 s |

**Cause**, from the tester's reading of the code. The block fetcher discards blocks of later epochs, and requests none until the current
epoch's last block has executed. Its window then starts again with one request, so each epoch costs two to three round trips.

**Expected to fail:** `quorum-needs-validator-that-missed-updates.toml`.
