# Pruning stopped at a segment whose check took over 60 s

**Found by** an independent model tester. Reading blocks again before pruning had introduced it.

**Symptom.** Each confirmation expired before it was sent, with a full segment read at 4 Mbit/s, or 660 auction pointers at 100 ms per request.

**Cause.** The check tested its 10 s deadline only between whole segments, and read pointers one at a time.

**Fix.** A turn reads 1 MiB at first, and then as much more as all earlier turns of the check. It also ends with the block that reaches 1,024 pointers, which are read 32 at a time.

**Throughput, by calculation.** At 10 MB/s, a check every 20 s must cover 200 MB for each validator. At an assumed 50 MB/s, sequential reads covered 500 MB in 10 s.
Overlapping ranges share their reads, so that sufficed for 64 validators in the steady state. But disjoint ranges divided it, so with three or more backlogs none needed to shrink.
A segment is now read in up to eight concurrent parts. The lowest range gets every second turn, so it reaches the next one and merges with it if the store is read at over 40 MB/s.
This was not measured on S3.

**Cost.** Eight requests per segment instead of one. A faulty validator that announces the lowest range takes half of the turns.
One block with its pointers, and one index, are still read whole, and must take well under 60 s.

**Tests.** `a_range_check_reads_a_large_segment_in_growing_prefixes` and `the_lowest_range_is_read_ahead_of_its_position_in_the_queue`.
