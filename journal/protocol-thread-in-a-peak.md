# Less work on the protocol thread in a cutoff's peak

**The first two rows of the table, the groups of ids, are reverted by dd4dc39b.** The figures for all changes and those on machines include them. With them, `censorship-with-lossy-voters` with 64 validators had a p99 of 4,280 ms,
against the bound of 3,500 on its known failure. That scenario has no bid, so the likely cause is that `Timer::Execute` no longer ends a group; this was not confirmed. They also changed the timing of `single-holder-batches`
and of [`single-holder-distant-cutoff`](bug-single-holder-pauses-commits.md#with-50-ms-blocks), which then needed marks. Without them and the outage rule, the simulated timing is that of 0.6.0.

## Problem

On 64 machines, 30,000 bids raised the worst second's p99 from 614 ms to between 900 and 1,605. The protocol thread took over 0.8 cores before the cutoff, while half of each machine was idle.
These are the steps that need no change of format and no further thread.

## Method

`perf` sampled a simulation of 64 validators at 40,000 tx/s with 30,000 bids and an MTU of 1,500. A temporary patch made the protocol thread perform real Ed25519 operations, with the AVX2 library.
The host was shared, at a load average of 50 on 32 cores, and 64 validators share its caches. Each column is one run. The work without a peak, which hardly changed, read 110, 122 and 100 ms, so differences under 15% show nothing.

## Each change

Times are ms of one validator's thread in the 600 ms before the cutoff, unless stated. Each row is the time of the functions that the change affects. Three builds were profiled, not one per change.

| Change | Measured | Before | After |
| --- | --- | --- | --- |
| The ids of bid slots are verified in groups | Batch signatures | 140 | 101 |
| Reliable copies join the group, and groups are larger. The two were measured together | The same | 101 | 70 |
| | Of 3,600 ids, those in groups under 6 | 640 | 115 |
| A running size per owner | `reserve_capacity`, `is_committable` | 14 | 4 to 7 |
| Each distinct list of a cutoff certificate is hashed once | The stall before that block's prepare vote | 14 | 4 to 5 |
| A flush every 25 ms while the close is far | Batches in bid slots | 2,490 | 2,140 |
| Fewer and faster lookups of bids | `forget_committed_bids` | 7.5 | 5.1 |
| The leader looks up each id of a vote once less, and sizes its lists | Its work on lists, in the 600 ms before and after. It includes the gain of fewer batches | 99; 102 | 74 to 86; 84 to 92 |
| AWS-LC signs | One signature, µs, best of 200 | 22.6 | 9.9 |
| The benchmark's recorder uses hash maps | The recorder | 16 | 12 |
| **All** | Mean validator; gateway's entry validator; leader | 395; 430; 491 | 309; 350; 396 |

Under the CPU model, the busiest 100 ms of `scenarios/tests/peaks/cpu-model.toml` fell from 68 to 61%.

The profiled builds flushed every 25 ms at any load, and a later one only with over 32 KiB of uncommitted bids. **That step is reverted,** because it takes time from repairs and enlarges bursts.
With it, `loss-before-bid-slots` left an honest validator unconfirmed in two of three seeds, and `exceeded-short-queue` lost 162 accepted bids against a bound of 90. Both pass without it, with every other step in place.

## On machines

64 eight-core machines with IFMA, one run per figure. The new build had all of these changes, and its clients used TLS. These processors are faster than those of the problem above.

| MTU | Worst second's p99, ms: 0.6.0 | New | Protocol thread within 1 s of the cutoff, mean / busiest cores: 0.6.0 | New |
| --- | --- | --- | --- | --- |
| 8,500 | 741 | 710 | 0.39 / 0.58 | 0.32 / 0.44 |
| 1,500 | 2,097 | 1,065; 1,061 | 0.44 / 0.86 | 0.43 / 0.72 |

**The targets of 650 and 700 ms are missed.** The thread's profile is now flat: 9% copies, about 15% signatures, 7% BLAKE3.

- At an MTU of 1,500 batches arrive 200 to 450 ms after their block's time, against 55. The busiest senders reach 110 to 155 MB/s, their network threads up to a whole core, and their interfaces drop up to 8,000 packets. Only fewer bytes help there.
- At 8,500 the cutoff's proposal is 55 ms later than the others, because its certificate waits for the most distant vote.

## Page faults

They took 6 to 10% of each busy thread. The allocator never purges while memory is reserved, so they were first uses: 0.6.0 grew from about 560 MB to 672 and 879 MB in a peak.
The default reserve is now 768 MiB instead of 320. Clearing new pages then took 1.8% of the protocol thread, and the largest process had 1,080 MB.

## Wrong guesses, and what was not kept

| Idea | Result |
| --- | --- |
| Grouping alone removes two thirds of the signatures' time | It removed 28%. Each reliable copy, each verification result and each 512 KiB ended the group |
| No reliable copy of small batches | Not tried again: [without it bids missed their close](bug-late-bids-after-restart.md) under heavy loss. The copies are 15% of the bid batches, nearly all in the last 300 ms |
| A longer flush delay halves the batches | It saves 14%. Regular flushes take the bids too, and an owner with 10 KiB of them keeps 10 ms, because [larger bursts overflow short queues](bid-bursts.md). The pauses add 400 announcements of a last chunk |
| The leader expands each distinct list once | Not built. Votes from different regions list different batches, and the checksum and the signature cover a whole list. A cache per id would save at most the 13 ms of lookups |
| Signing with the IFMA library | 7.8 µs with IFMA, and not measured without. It is an alpha release, and AWS-LC needs no IFMA |
| A key cache of 262,144 slots | With a million senders and Zipf 1.0 it hits 80% instead of 64%. By arithmetic that saves 0.7 of 18 µs, for 46 MB |
| Faster decompression of a signature's point | `curve25519-dalek` decompresses one point at a time, so it would need curve arithmetic of our own |

## Refused bids (open)

In two of the three new runs, 101 and 117 copies of timely bids were refused, all for the overdraft. It is 1,350 KB, or 3,530 bids.
In the simulator the busiest validator is sent 5,045: about 2,500 as a gateway's first endpoint, and 2,450 like every validator of its region. The other regions' validators get 850 to 1,400.
That region is the nearest to three others, and so gets their third copies. Commits free only the bids that were not yet repeated in a bid slot.

| Option, none built | Cost |
| --- | --- |
| The third copy goes to either of the two nearest other regions. By arithmetic the busiest validator gets about 4,300 | Idle clients must stay connected to a third region, and that copy arrives later |
| An overdraft of 1,800 ms | A change of rules. `f` stake can then force half as much again into one block, which [already exceeds its bound](peak-capacity.md#open) |

## A scenario that changed its result

`single-holder-batches` exceeded its commit gap of 1,500 ms in seed 1. The leader's fetch from the one holder competes with the followers', and took 0.9 s in one run and 1.3 s in another.
Of seeds 1 to 20, five exceed the bound on 0.6.0 (mean 1,426 ms, at most 1,767) and four with these changes (1,445 and 1,723). So it is [an older defect](bug-single-holder-pauses-commits.md), and the file marks it.
