# Where the time goes in 0.7.0

## Questions that need separate machines

One host cannot run 64 validators in a peak without starving them, so only separate machines show these:

1. What do the first changes to the protocol thread gain in the worst second, with large and with ordinary packets?
2. Why do half-idle machines refuse timely bids?
3. What fills the protocol thread after those changes?
