# An outage or a second halt reorders held cutoffs

**Found by** two independent model testers, on real processes. A bid that an earlier auction's award was to fund became `insufficient_funds`.

**Causes.** A block that was over 2 s late for one held auction's current cutoff moved only that auction past its final cutoff, and so past the following ones.
And an auction kept its cutoff from before the first halt as its sort key, so a second resumption placed it before auctions that were created in between.

**Fix** (rules version 5). Such a late block repeats the resumption for all held auctions, which also gives lenders their 10 s again. A halt or a repetition first replaces each sort key by the final cutoff.
Shifting only the following cutoffs would have been a second mechanism, and would have left 2 s of notice. No state is new, so a halt of rules version 4 continues.

**Tests.** `outage_after_a_resumption_keeps_the_order_of_held_cutoffs`, `second_halt_keeps_the_order_that_the_first_resumption_gave` and `second_halt_does_not_advance_a_final_cutoff`. The first two also pin the reversal under rules version 4.

**Cost.** After such an outage every held auction closes at least 10 s later, even one whose own final cutoff had notice.

**Not changed.** An outage across a final cutoff follows the auction's outage rule, and [can pass a cutoff that does not move](reordered-cutoffs.md). A second halt that began under rules version 4 keeps the old keys.
