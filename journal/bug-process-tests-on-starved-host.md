# Process tests failed on a host with 15 runnable threads per core

**Found by** one run of the process tests at a load of up to 300 on 20 cores. Two runs at lower loads passed.

| Failure | Cause | Change |
| --- | --- | --- |
| `controls_race_cutoffs_and_a_restart_of_all_validators`: a validator outlived SIGKILL by 10 s | Probably its thread with a nice value of 19, which must run to exit | A testnet waits 120 s after SIGKILL |
| `stalled_readers_of_every_route_stay_within_the_memory_budget`: a connection did not open | Probably the handshake's timeout, behind the same address's HTTP requests | The test opens it again, and still holds 2,048 |
| Three waits for pruning and one for a repair, in `archives::`, passed their 60 s | In the logs that were read, blocks lagged by up to 10 s and repairs still advanced. No stall was found | None |

Neither change has a test of its own, and neither failure was reproduced.
