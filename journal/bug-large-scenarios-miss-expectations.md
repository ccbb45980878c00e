# The large scenarios missed their own expectations

**Found by** rerunning them on 0.3.0. These runs are of 1acfb3c, on 32 cores.

| Scenario | Host | Result |
| --- | --- | --- |
| `restart-replay.toml` | Idle, data in memory | Passes. The slowest restart took 1.7 s |
| `reference.toml` | Idle, three runs alternating with 0.3.0 | No violation. 13,576 to 14,540 tx/s instead of 39,000. 0.3.0 had 3,596 to 16,340, and two violations in its slowest run |
| `reference.toml` | Another idle host, data in memory | No violation. 28,273 tx/s |
| `cutoff-attack.toml` | Idle, three runs alternating with 0.3.0 | 363 to 712 violations; those printed are of `timely_inclusion`. 0.3.0 had 261 to 471, and broke `bounded_influence` each time |
| `memory.toml` | Four cores of a busy host | No violation among 96,000 judged bids, where 0.3.0 had at least 1,067. 0.26% of transfers were uncertified, and the peak was 571 MB instead of 512 |

**Cause.** 64 validator processes at 40,000 tx/s need more than these hosts have: they used 27 to 29 cores, and threads stalled for up to 2.6 s. The violations that were read are of
two kinds. An auction's creation was not certified in time, so its bids got `unknown_auction`. Or a stalled validator accepted a bid inside the safe lead, and the close was `degraded`.
In two further runs whose whole reports were read, no late bid counted, and no confirmed validator lost a bid. Only the first ten violations of a kind are printed.

The leader's influence at p99 fell from 128 to 145 ms to 12 to 21 ms, which follows the spread of the stalled honest readings. The promised 5 ms assume a timely cluster.

**Not fixed.** Validators without enough CPU still refuse or delay timely bids. The simulator runs the same scenarios without that shortage.
