# CI from 32 to 10 minutes

**Problem.** CI took 1,922 s on 32 cores. Timing each Rust test showed only about 3,500 CPU seconds in all, so the cores were mostly idle:
`cargo test` runs one binary at a time, a lock allowed eight clusters, and 198 scenarios were one test.

| Change | Effect alone |
| --- | --- |
| nextest, with one test per scenario file and the longest first | All Rust tests take 201 s. The last test no longer runs alone |
| Six S3 servers, each with a partition of the tests | 484 s to 113 s, the first figure on a busy host |
| Clippy has its own target directory | Its 220 s overlap the test build, instead of preceding it |
| The Python tests use the workspace's development build | One build of all dependencies less, 3.7 CPU minutes |
| `pytest-xdist` | 54 s for the package and 20 s for the checker; the serial times were not measured |

A fresh clone now takes 619 s: 239 to build, 210 for the Rust tests and 151 for the rest. Compilation is the largest part.

**Not built.** Virtual time for the archive's tests: the slowest takes under three minutes beside the others, so it would gain little on 32 cores.
Running the black-box check beside the simulations would save 150 s, but would starve the processes whose delays it judges.

**What failed.** With six servers, one found a port taken that the script had chosen from the ephemeral range, probably by another server's outgoing connection. The ports are now above that range.

**The 2 s promise.** CI only warns about a slow recovery, because a shared host can cause one: under load it reported 2,997 ms. `.ci/check-timing` enforces the limit on cores of its own.
That check, with seven validators on eight idle cores and a real disk, passed with a longest recovery of 1,250 ms in 16.
