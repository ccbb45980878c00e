# Bursts of bids overflow short queues

## Problem

On [64 machines](throughput-on-machines.md), `cutoff-peak` missed 8 and 24 bids, some of them accepted over 600 ms before the cutoff. A shortage of CPU time was the first guess. But every listed bid had entered at a gateway's validator,
and the interfaces of such validators dropped up to 23,000 packets, a fifth, in that second. They sent 100 to 120 MB/s.

When the bid slots open, an owner repeats all of its uncommitted bids. That was one batch of hundreds of kilobytes, sent to every peer at 12.5 MB/s each. The emulated links queue 100 ms, and absorb that.
A short queue drops most of it without any delay, so flow control sees no saturation, and the batch needs more repairs than there is time for.

## Reproduction

`scenarios/cutoff-peak.toml` with 7 validators and at most 16,000 transfers/s, in a network namespace on 8 vCPUs of a busy host. An HTB class limits each validator's UDP port, with a `bfifo` of 128 KB.
Each cell lists the accepted bids that missed, of about 8,000, per run. The last two rows alternated with each other, 20 minutes after the rest. "Both" and "as committed" then alternated at 130 Mbit/s, and missed 22, 32 and 215 against 34, 54 and 100.

| Variant | 180 Mbit/s | 130 Mbit/s | Bids' p99, s |
| --- | --- | --- | --- |
| Before | 98; 811; 549; 341 | 636; 532; 351 | 1.9 to 3.5 |
| No transfers in the last 0.9 s during a shortage | 547 | 541 | 2.5 to 3.3 |
| Paced bids | 0; 25; 46 | 38; 42; 56 | 1.3 to 1.9 |
| Both | 0; 69; 22 | 16; 0; 52 | 1.4 to 1.8 |
| Both, with eight times the budget for all repairs | | 170 | 1.9 |
| **As committed:** both, a regular flush also releases repetitions, and half an hour of other commits | | 108; 127 | 1.9 to 2.3 |
| That, with no budget on the repairs of bids | | 119; 30 | 1.8 to 2.0 |

- **Pacing.** Above 10 KiB, due bids are flushed every 10 ms from the moment the slots open. Repetitions are spread until 200 ms before the flush deadline, newest first, so the oldest can commit before their turn.
- **Shortage.** Receipts show loss, or work waits for over 100 ms, and over 32 KiB of bids are uncommitted. It shows no gain here, where transfers are a quarter of the bytes. It stays because on the machines they were
  half of the bytes and most of the CPU time. That is an argument, not a measurement.
- The load generator's pairings made the first bids of the last second 70 ms late on one host, and up to 630 ms on the machines. It now seals ahead. With that lateness and no limit on the links,
  six validators took all 7,500 bids at a p99 of 625 ms, so their number alone finds no serial stage.

On a second set of 64 machines, the committed code missed 1,333 and 836 bids, and 1,537 with 120,000 transfers/s. The generator now sent the whole peak on time, so that does not compare with 8 and 24,
and does not show whether pacing helps or harms there. Most listed bids were accepted 110 to 220 ms after they had reached their validator.

**Open.** Bids still miss behind such a queue. Each link is paced by itself, so a validator's bursts grow with its peers, and nothing reacts to loss without delay.

## The byte budget

The 30,000 bids arrive within 0.75 s. On the machines their three copies cost each validator 35 MB/s each way, and 75 with the repetition and repairs. 200,000 transfers/s add about 57.
Interfaces dropped packets from about 60 MB/s. A busy client's first endpoint takes about 4,900 bids/s, so by calculation its bids alone are over 85 MB/s.

## Variants, none of them merged

Simulated with 16 validators, 200 Mbit/s each, `egress_queue_ms = 10`, a quarter of the default capacity, 12,500 transfers/s of 1,000 bytes and 7,500 last-second bids. Cells list seeds 1 to 3, or only seed 1.
"Before" also lacks about an hour of other commits, so it is no clean baseline. The last two rows differ only in the window.

Every variant streams bids in bursts of four chunks and verifies their batches' signatures in groups. Each replaces the shortage rule with one rate for bids and transfers, which heavy loss lowers to 0.8 of the delivered rate.
Those parts were not measured alone. "Yield" sets that rate to the refill rate as soon as bids take an eighth of it.

| Variant | Missed bids | Bids' p99, ms | Worst second's p99, ms | The same on unlimited links |
| --- | --- | --- | --- | --- |
| Before | 221; 90; 297 | 3,362; 3,456; 3,209 | 12,158; 5,229; 9,189 | 536 |
| Bid slots for 1,200 ms, transfers yield down to 1/8 | 0 | 693 | 1,769 | **1,472** |
| The same, down to 3/8 | 0; 0; 0 | 718; 742; 694 | 3,225; 2,447; 3,204 | **1,471** |
| 1,200 ms, transfers limited only after loss | 0; 0; 0 | 1,189; 1,522; 1,306 | 4,859; 1,654; 4,402 | 536 |
| 600 ms, transfers limited only after loss | **689; 614; 670** | 3,678; 3,442; 4,051 | 3,876; 4,069; 4,263 | Not run |

On 64 machines the second row missed 103 and 22 bids, with a bids' p99 of 1,992 and 1,859 ms. An earlier cluster, without it and without other changes, missed 204 at 4.1 s.

**The repetition causes the simulated misses.** With a window of 1,200 ms, a bid of the last second is sent once. But that window has costs:

- A cutoff vote lists 128 batches per owner, which no longer covers every slot of the window.
- Byzantine owners get twice the bid slots. Commits paused for 3,394 ms in `single-holder-leader`, which allows 2,000, and for 1,222 ms in `catch-up-under-flood`, which allows 1,000. Both pass with 600 ms.

Yielding before any loss refuses transfers that fast links would carry: the test `cutoff-peak` had a worst second of 1,670 ms.

**Not tried.** Open only every fifth slot in the first 600 ms, for cutoffs with no other in the window. That adds 12 slots instead of 60. Or repeat a bid by a reference to its earlier batch.

**Also open.** At 150 Mbit/s the transfers overflow the queue before any bid. One owner's window then grew from 0.5 to 2.1 MB while a fifth of the bytes were dropped, because loss without delay does not stop its growth.
