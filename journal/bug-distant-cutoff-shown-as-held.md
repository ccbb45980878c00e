# A halt showed tomorrow's cutoff as held

**Found by** an independent model tester. During a halt, every open auction had the badge "Cutoff held" and no countdown, and `auction show` had the same label.
An [earlier fix](bug-web-page-misleads.md) added that the cutoff moves only if the halt lasts. That was false for an auction that the halt had already extended, which moves in any case.

**Cause.** `held_cutoffs` gave the same answer for both.

**Fix.** Each entry has `is_held`, which says whether the ledger has a hold for the auction. Guessing it from the distance of the cutoff was rejected: an extension is 2 to 60 s, so a first cutoff can be nearer than a held one.

**Tests.** `test_halt_shows_the_cutoff_as_held` expected the wrong badge for a cutoff in an hour. It now expects "Open" there, and the badge for an injected hold.
`lender_without_funds_rolls_over_after_a_halt_across_the_cutoff_and_a_restart` has both cases on a real ledger.

**Cost.** One byte per entry of a query that no release has. Execution is unchanged.
