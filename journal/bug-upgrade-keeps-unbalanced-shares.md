# An upgraded chain kept its unbalanced sealing shares

An independent model tester found this in [the unreleased rebalancing](bug-uneven-stake-tolerance.md). With stakes 251, 251, 151, 100 and 1, `validator list` printed a tolerance of 251 after the upgrade from 0.3.0,
but with validator 0 stopped no bid opened, even in new auctions.

**Cause.** Only a new epoch started rounds, so the key kept the 5 shares of rules version 2. The command prints the allocation of the current rules, which has 7.

**Fix.** The first block of rules version 3 reshares each key whose allocation differs, generates a new key, and restarts such pending rounds.

**Cost.** Those rounds run once, and only on chains whose allocation changes. Until they complete, the printed tolerance is not yet in force, as after an update.

**Test.** `upgrade_reallocates_shares_that_the_current_rules_allocate_differently`, which failed before the fix.
