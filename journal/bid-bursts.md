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

**Open.** Bids still miss behind such a queue. Each link is paced by itself, so a validator's bursts grow with its peers, and nothing reacts to loss without delay. The simulator has no short queue.
