# A standby accepted a bid before an extension, and lost it

**Found by** an independent model tester, with a script on five processes. Release 0.3.0 has it too.

**Symptom.** An auction with the `extend` rule missed its cutoff. Before the extension committed, a standby accepted a bid and crashed. The bid had no position, and the extended close was `complete`.

**Cause.** No cutoff certificate awaits a standby's vote, so a standby must refuse bids. It refused only those whose committed cutoff was still ahead.

**Fix.** A standby refuses every bid and withdrawal as unavailable.

**Cost.** A late bid gets its certified result only through a validator with stake.

**Test.** `a_standby_refuses_bids_and_withdrawals_after_a_cutoff_that_may_be_extended`, seen to fail before the fix. Its first version set the clock without flushing, and passed because the bid was refused for another reason.

**A false alarm of the checker.** With the faults of `chaos-seed-9200231.toml`, seed 9200234 and others violated `timely_inclusion`. The bid reached validator 1, a standby for 6 s, which refused it, and was first accepted
inside the safe lead. The checker counted the arrival at any honest entry validator. It now counts a standby only if that accepts the bid: `arrival_at_a_standby_obliges_it_only_if_it_accepts_the_bid`.
