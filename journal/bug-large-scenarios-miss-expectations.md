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

## Releases 0.5.0 and 0.6.0

Three runs each of `cutoff-attack.toml` on a development host suggested a regression. The longest pauses were 35, 9.5 and 8.7 s on a963b787, against 6.9, 7.8 and 5.3 s on 3525fc39,
and one run of a963b787 missed 912 accepted bids.

An idle machine with 32 cores, with the data in memory, did not confirm it. These six runs of each alternated, and each used over 31 cores:

| Build | `max_commit_gap_ms` | `missed_accepted_bid_count` | `settled_auction_count` | Committed tx/s |
| --- | --- | --- | --- | --- |
| 3525fc39 | 2,522; 933; 816; 2,170; 782; 824 | 525; 137; 0; 0; 0; 0 | 1; 6; 7; 7; 7; 7 | 12,000 to 18,500 |
| a963b787 | 932; 712; 1,246; 566; 1,262; 1,578 | 0; 139; 0; 136; 131; 0 | 7; 6; 7; 6; 6; 7 | 12,200 to 18,300 |

In its first run, 3525fc39 also committed no block for the last 22 s. No late bid counted in any run.
Exactly the runs that settled fewer than seven auctions missed accepted bids, and about 137 is one auction's number of timely bids. The violations that were read concern the first cutoff.
That fits a creation that did not commit 2 s before its cutoff, as above; the bids' results were not read. Six runs cannot tell 2 of 6 from 3 of 6.

The test is `known_issue_the_reference_load_on_one_host_misses_accepted_bids`, which CI does not run.
