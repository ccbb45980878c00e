# A growing send window held transfers before a cutoff

**Found by** `repaired-links-before-cutoff.toml`, whose slowest transfer took 1,329 ms after a change of packet timing.

**Wrong guesses.** Contact probes seemed the cause, but 3 of 80 seeds failed with them and 2 without. Keeping an expired bandwidth sample changed nothing.

**Cause.** After the links had drained, the window grew past half of their measured bandwidth. That counted as congestion again, so the accepted transfers were held until the client resent them.

**Fix.** Before a cutoff, the window stops growing at that limit. The scenario's slowest transfer takes 570 ms.

**Open.** One of the 80 seeds still exceeds 1 s, with 1,082 ms. It is not diagnosed.
