# The checker did not judge an extended auction

**Found by** a model developer, whose scenario for [a second outage](bug-second-outage-after-extension.md) had a late bid and no judged case.

**Cause.** The checker knew only the cutoffs of the scenario, and dropped the closing of any other. The outage excused every bid at the first cutoff.
An extended close could therefore be `complete` without an accepted bid, and pass.

**Fix.** `timely_inclusion` and `confirmed_inclusion` judge each bid at the first and at the last cutoff. The figures on close statuses use the last.
A bid from before the outage is judged by `confirmed_inclusion` alone, because the outage breaks the assumptions of the other.

**Tests.** `bids-before-extended-cutoff.toml` judges three bids, and none without the fix. Two tests in `checker/tests/inclusion.rs` make each guarantee fail at an extended cutoff.
