# A grown view timeout outlived a partial partition

**Found by** an independent model tester, on real processes.

**Symptom.** Seven validators each lost two links for 19 s. When five were fully connected again, nothing committed for 6 or 12 s.

**Cause.** Everyone heard a quorum throughout, so the timeout grew to 11.4 times its base and nothing reset it. Each leader outside the five then got all of it.

**Fix.** Statuses already name each validator's silent peers. A validator now computes from them whether a leader can commit, replaces one that cannot, and skips such successors.
That needs no stored state, and any number of such leaders cost one view change. The views that a returning voter has missed also no longer count toward the growth.

**Rejected.** A reset at every reconnection would let one flapping peer keep the timeout at its base for good, and each leader outside the quorum would still cost a timeout.

**Cost.** Each Byzantine validator that stays away and then returns can undo the growth once per run of failed views. A Byzantine leader still gets the grown timeout
after a fault in which no voter was unreachable, such as heavy loss.

**Tests.** `leaders_outside_the_connected_quorum_are_replaced_without_a_timeout` and `a_returning_voter_resets_the_timeout_but_a_flapping_one_does_not_stop_its_growth`.
The simulator cannot cut single links. The tester's script passed all six attempts, the last with a gap of 232 ms.
