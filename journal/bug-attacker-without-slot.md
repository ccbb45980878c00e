# The simulated attacker made invalid proposals under load

**Found by** the 64-validator suite. Four cutoff attacks at 40,000 tx/s attacked only some of their cutoffs, and one attacked none.
Their expected failures blamed the loss of the view, without a cause.

**Causes.**

- The leader publishes its backdated bid in an unused regular slot. Under load its validator has used them all, so the batch had no valid slot.
  Every validator rightly rejected the proposal whose votes list it. The next leader's validator then built an honest block for that cutoff.
  Release 0.3.0 has the same defect. The small scenarios never showed it, because they run at 10 tx/s.
- With 21 liars and a paused validator, the default `use_later_readings` dates the block by that validator's next reading.
  [Honest validators no longer prepare that](bug-late-readings-date-blocks.md). Only the small scenarios had been adapted.

**Wrong guess.** The detection of slow or misplaced leaders. The logs showed neither, and at 500 tx/s two of the four scenarios passed.

**Fix.** Without a free regular slot the attacker takes a bid slot, which it never uses otherwise. The large scenarios with 21 liars and paused or lossy validators set
`use_later_readings = false`; three small scenarios test that tactic. The four expected failures are removed, so the original expectations apply.
The ignored suite now runs all nine shipped attacks instead of those four.

**Test.** `cutoff-attack-loaded-leader.toml` attacks 3 of 3 cutoffs, and none without the fix.
At the reference load the four scenarios now attack every cutoff and meet their expectations, as do `cutoff-attack`, `cutoff-attack-paused` and `cutoff-attack-delayed`.
`cutoff-attack-untimely` and `cutoff-attack-packet-loss-early-creation` were not rerun.

**Not traced.** With ten paused, delayed or lossy validators the slowest transaction takes 27 to 30 s, which no expectation bounds. With the lossy ones, 66 of 1.2 million stay uncertified.

**Review.** An independent model reviewer found `use_later_readings = false` less strict: that tactic is how `cutoff-attack-paused.toml` first showed a wrong block time.
`scenarios/cutoff-attack-paused-later-readings.toml` keeps the original attack at the reference load. In one run it attacked 1 of 7 cutoffs, violated no guarantee, and had a time error of at most 4.1 ms.
The other three now have such a variant too, and `every_cutoff_attack_without_later_readings_has_a_variant_with_them` requires one with the same faults and no higher maximum.
With 64 validators at 20 tx/s, the two with packet loss attacked all 7 cutoffs, and the one with a paused validator 2 of 14. None violated a guarantee. They were not run at the reference load.
