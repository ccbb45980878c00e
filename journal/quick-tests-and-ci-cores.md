# Quick tests, and the cores of CI

**Problem.** Any change waited 35 minutes for CI, and tests on real processes shared their cores with simulations.

All times are from one 32-core host that ran other builds meanwhile.

| Part | CPU time | Wall time |
| --- | --- | --- |
| Building the tests; the release binary; the lints. Dependencies were cached | 44; 25; 4 min | 4 min together |
| Rust tests in real time | 35 min | 6 min on 12 cores |
| S3, the page, promise-check and Python | 19 min | 6 min on 12 cores |
| Rust tests in virtual time | 98 min | 9 min on 20 cores |
| The variants with 64 validators and with 50 ms blocks | Over 5 hours | The rest |

| Option | Result |
| --- | --- |
| Simulations in the release profile | 17 to 20% less CPU time in two scenarios, for a second build without debug assertions. Not taken |
| 12 cores for real processes and 20 for simulations, throughout | The 12 idled after 12 minutes |
| The variants with 64 validators last, and the other simulations at one priority | The simulations of an hour got half a core each, and held up that phase for over 14 minutes |
| **The fixed split, and all cores for the simulations once the processes have finished** | Chosen |

`./run-tests --quick` builds only the unit tests and the scenarios' binary. The unit tests and all small scenarios took 40 minutes when summed, of which the eleven slowest scenarios took half. It leaves those out.
Its wall time after a small change has not been measured on an idle host.
