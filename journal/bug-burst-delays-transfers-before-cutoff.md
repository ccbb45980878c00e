# Before a cutoff, one account's burst delays others' transfers (open)

**Found by** an independent model tester. The slow start that protects bids on saturated links introduced it.

**Symptom.** On unlimited links, 2,000 transfers sent 1 s before a cutoff took 1.7 s instead of 0.15 s. Another account's transfer at the same
validator took 1.5 s instead of 0.1 s, and so passed the cutoff. After a short congestion that had ended, transfers were held for 2 s.

**Cause.** The send window starts at 40 KB/s on any link, and all accounts share one queue.

**Not fixed.** No repair was tried. The tester proposed a minimum rate, and holding transfers only while a link has a backlog.
