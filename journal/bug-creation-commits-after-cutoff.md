# An auction whose creation committed after its cutoff lost a bid

**Found by** [random faults](chaos-tail.md). One validator was down and a liar withheld its votes, so blocks were proposed and executed, but none committed from before the creation until after the cutoff.

**Cause.** The schedule of closes holds only committed cutoffs. So nobody voted at this one, and the bids after the last regular close were late.

**Fix** (`dalton-consensus/src/replica/outage_votes.rs`). While commits pause, a validator notes the next cutoff of its highest executed block, if that is [final](bug-abandoned-closes-drop-bid.md#votes-at-a-final-cutoff).
It flushes at every tick before it, and casts a cutoff vote if it lists a bid for an auction that it has not committed. An auction that can be extended still is, because few bidders can have seen it.

**Rejected on paper.** Adding such cutoffs to the schedule would drop the regular close next to them. If the creation then never committed, that close would have neither votes nor skips.

**Cost.** One lookup per tick while commits pause. The voters are unconfirmed, so the close is `partial` at best.

**Test.** `creation-commits-after-cutoff.toml` without its mark. Eight seeds lose no bid.
