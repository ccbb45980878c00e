# Recovery took 3 to 6 s after an outage across hundreds of cutoffs

**Found by** an independent model tester, with 1,000 announced auctions and a pause across 500 of their cutoffs.

**Cause.** Every cutoff message listed all pending closes again, up to 512, and each step scanned all announced auctions.
On reconnection each peer sends one message per close.

**Fix.** Only a commit changes the cutoffs. `track_closes` lists them once per committed block, and otherwise continues after the last one.

**Cost.** None is known. A lookup still scans the announced auctions, now twice per message.

**Test.** `pending_closes_are_listed_once_per_committed_block` compares the tracked closes with a full listing, and counts lookups.
Its first 1,000 calls made 304,249 before the fix, and make 2,347 with it.
With the `dev` profile on a loaded host, the tester's script recovered after 34.6 s before the fix (one run), and after 189 and 388 ms with it.
