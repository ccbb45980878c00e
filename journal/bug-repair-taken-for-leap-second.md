# A repair of slow sources was taken for a leap second

**Found by** an independent model tester, with three scripts on four processes. No release had the bug.

| Trigger | Symptom | Test, seen to fail before |
| --- | --- | --- |
| All sources are 3 s slow. One validator is down, one is faulty, and the other sources are repaired | Block time stayed 2.95 s late, and a late bid counted | `clocks_follow_a_forward_repair_with_one_validator_down_and_one_faulty` |
| The same with all running and three repairs | In 6 of 53 runs a validator signed the true time, stepped back and was penalized | `no_clock_returns_to_the_wrong_time_after_a_repair_of_three_sources` |
| One is down, and two restart a day ahead | The fourth stepped back by their previous uptime | `restart_of_peers_with_wrong_sources_leaves_a_clock_in_the_range_of_the_sources` |

**Cause.** To ignore a [forward leap second while a validator is down](bug-leap-second-steps-clocks.md), an alignment discounted any jump during which the monotonic clocks had kept running.
They do so in a repair too. Validators also reached different verdicts on one jump, and compared a peer's offsets across its restart.

**Fix.** The rule is removed, with the reading of `CLOCK_BOOTTIME` that served it. No narrower rule helps in the first case: its measurements equal those of the leap second,
and only in the repair are all honest sources accurate.

The removal alone failed `outdated_calibration_of_a_large_stake_shifts_no_clock`: a validator with most of the stake followed its own jump at the first reply.
An alignment now waits while the missing validators could still refute the jump.

**Cost.** That wait takes up to 1 s. While one of four validators is down, the clocks follow two sources that step forward together, by any distance.
