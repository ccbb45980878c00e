# A short clock fault made validators refuse transactions for a day

**Found by** an independent model tester, with a script on four processes.

**Symptom.** With one of four validators down, two sources were a day ahead for a few seconds. No block took that time, but both validators refused every submission afterwards, also after a restart.

**Cause.** Their corrected clocks followed the step, and their logs reserved the batch slots up to a day ahead. A reservation never decreases, because its slots may be signed.

**Fix.** A reservation stays within 5 s of what the monotonic clock extrapolates from the process's first aligned time, or from a committed block if that gives more.
Lowering the reservation afterwards was rejected: the log does not say which of its slots were signed, and signing one twice is penalized.

**Cost.** After a true jump of over 5 s, such as a suspension, a validator flushes nothing until it has committed a recent block.

**A narrower case.** A process that started while the clocks were wrong still reserved from its first aligned time, because two of three are a median. That time now counts only once a quorum is reachable
in which no clock is proven over 5 s behind it. An ordinary joint restart meets that at its alignment. If a whole quorum has the wrong time, blocks can take it too, so its slots must be reserved.

**Tests.** `a_forward_clock_step_that_no_block_confirms_reserves_no_distant_slot` was seen to fail before the fix, and `a_start_with_a_wrong_clock_reserves_no_distant_slot` was an expected failure.
`clock_is_ahead_of_the_quorum_only_while_no_quorum_has_its_time` covers the clock's part.
