# Validators that could accept no bid closed an auction

**Found by** an independent model tester, on four honest processes. No release had the bug.

**Symptom.** All sources were 8 s fast, and two validators crashed just before a cutoff. After a repair they returned 6 s before the true cutoff. All four refused every bid, and the auction settled empty, without an extension.

**Cause.** The two running validators refused and abstained because of [their premature votes](bug-premature-cutoff-vote.md). The logs of the other two reserved every slot up to the cutoff, so they could sign no batch and refused too.
But they cast cutoff votes, and two votes make a close `degraded` instead of `missed`. The first guess, that their processes could not register, was wrong: registration needs no block.

**Fix.** A validator abstains if its inherited reservation reaches into the cutoff's bid slots, and is further ahead of its start than a log can be without a backward step. An ordinary restart does not meet the second condition.

**Cost.** Such a validator was already unconfirmed. It now also counts as late, which can make a close `degraded` or `missed` although another validator accepted bids.

**Test.** `close_is_missed_if_a_backward_step_leaves_no_validator_that_accepts_bids` in `dalton-bench/tests/clock_sweep.rs`. Before the fix, its close was `degraded`.
