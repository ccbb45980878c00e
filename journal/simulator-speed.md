# Attempts to make the simulator faster

**Problem.** An idle cluster of 64 takes 3 CPU seconds per simulated second, about 16 µs per packet. We wanted a factor of two, and did not get it.

The profile is flat: QUIC and the transport take 59% with 64 validators, and 44% in `chaos.toml`. Hashes take under 2% and 4%, so there is no repeated work worth sharing.
The hot instructions are loads. On the shared host, a load beyond the 1 MB L2 cache took 178 ns.

CPU seconds of concurrent runs. Equal runs differed by up to 40%, so only the last column, which divides by the samples of unchanged code in the same run, is precise.

| Change | 5 chaos seeds | `silent-leader`, 46 validators | Relative |
| --- | --- | --- | --- |
| None, with mimalloc | 23.3 | 25.2 | |
| glibc's allocator; with huge pages | 29.4; 26.7 | 33.6; 31.1 | |
| jemalloc with huge pages | 24.6 | 19.3, 21.4 | 7.76, 7.82, 7.61 |
| That, and prefetching a peer's 120 cache lines | 21.2 | 18.5, 18.8 | 7.25, 7.16, 7.34 |
| jemalloc, and one shard per region in small clusters too | 22.6 | | |

**None was kept.** jemalloc's gain did not repeat in two later comparisons. The prefetch gains 6% and needs unsafe code; the commit "Remove the prefetch" removed it. The shards change every seed's outcome.

**Wrong guess.** I expected the cost per link to jump once the cluster outgrows the cache. It is 9.5 ms with 7 validators, and 11 to 12 ms with 16, 32 and 64.

**What helps.** The test build simulates only 5 to 25% slower than a release build, which costs 17 CPU minutes. So CI runs the resized scenarios on the test build.

**What remains.** An idle link carries 47 packets per second. Only fewer packets would give a factor of two.
