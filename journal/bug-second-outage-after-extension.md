# A bid was late after a second outage

**Found by** an independent model tester, in six of six runs. Release 0.3.0 and 1acfb3c pass.

**Symptom.** An outage extends an auction. A second one starts just after the extension commits, and ends 150 to 200 ms before the new cutoff.
A bid that was accepted during the first is late, and the close is `partial`.

**Cause.** Since eb23054 an owner repeats its bids during an outage, and that batch expires. The bid is queued again only after the first commit,
and not among `early_bids`, so the extended cutoff gets no repetition.

**Fix.** As the tester proposed, uncommitted bids return to `early_bids` when their auction is extended. The builder keeps each due bid until a committed block has passed its cutoff,
and then reads the auction's cutoff again. Bids that were accepted between the missed cutoff and the extension had the same gap, and are repeated too.
Admission does not charge those to the overdraft, so they follow the earlier bids as far as it has room.

**Cost.** One more copy in memory of each due bid, until it commits. A returned bid counts twice against the overdraft until its old batch commits or expires.

**The close's status was right.** An owner names no slot for a cutoff while one of its bids for that auction is uncommitted and in none of that cutoff's bid slots.
That also holds if it has not committed the extension, so such a close cannot be `complete`.

**Tests.** `second-outage-after-extension.toml`, `an_uncommitted_bid_is_repeated_before_each_extended_cutoff` and `bids_after_a_missed_cutoff_do_not_displace_earlier_ones_at_its_extension`
fail without the fix. `an_owner_is_unconfirmed_if_it_cannot_repeat_a_bid_before_an_extended_cutoff` guards the status, and passes without it too.
On real processes the bid was late in two of three runs without the fix. With it, the bid counted in a `complete` close in all three.
