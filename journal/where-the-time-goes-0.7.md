# Where the time goes in 0.7.0

## Questions that need separate machines

One host cannot run 64 validators in a peak without starving them, so only separate machines show these:

1. What do the first changes to the protocol thread gain in the worst second, with large and with ordinary packets?
2. Why do half-idle machines refuse timely bids?
3. What fills the protocol thread after those changes?
4. Do those gains hold in three alternating runs, with private reads, once reads have left the protocol thread?
5. What do ladders cost in the peak, and how soon are their results certified?
6. What does a data plane on its own thread gain?
