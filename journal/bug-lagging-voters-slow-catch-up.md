# A catch-up asked validators that had lost their disks too

**Found by** `slow-catch-up` with 64 validators, whose mark blamed the 21 slow sources. It allowed a rejoin of 7 s, against a bound of 5.

**Cause.** A trace with 22 validators showed timeouts at the other wiped validators instead. Their old time votes list the batches, so they counted as holders, and they were the nearest. Each such timeout cost 1.15 s.

**Fix.** For a committed block, a voter that is itself catching up is asked after the validators that have committed it. The rejoin now takes 1.0 s with 64 validators, and at most 2.2 s in 21 seeds with seven.

**Cost.** None.

**Tests.** `a_committed_batch_is_not_requested_first_from_a_voter_that_has_lost_it`, and the scenario without its mark.
