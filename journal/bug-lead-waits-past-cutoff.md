# `auction send --lead` held a timely bid for 30 s

**Found by** an independent model tester. With a stored clock offset 20 s too large and one reachable validator, a command that started 4 s
before the cutoff sent its bid 30 s later.

**Cause.** An [earlier fix](bug-lead-skips-cluster-time.md) gave the measurement of the time its longest timeout when the cutoff appeared to have
passed. It also counted only on the monotonic clock, which stops while the machine is suspended.

**Rejected.** Any fixed timeout is too long for some lead, or too short for some round trip.

**Fix.** If the cutoff appears to have passed, the command sends at once. If every transaction is refused as `expiry_too_far`, it measures the
time, waits for the lead and signs again, once. It goes by the system clock or the monotonic clock, whichever is ahead.

**Cost.** A wrong offset or a forward step of up to 90 s can send the bid that much early. If a Byzantine validator keeps the refused copy and
includes it during the wait, the bid is in force and the second copy reports `stale_bid_version`.

**Tests.** `a_lead_does_not_wait_for_the_cluster_time_if_the_cutoff_appears_to_have_passed` failed before the fix.
`the_clock_includes_a_suspension_and_ignores_a_backward_step` shifts the clock's start, and suspends no machine.
`a_lead_counts_from_the_cluster_time_despite_a_wrong_stored_clock_offset` covers the second signature.

**Second check.** The next tester stepped the clock forward, let the command measure, and stepped it back. The offset then applied to the other clock, and the bid was late.
Each measurement now restarts the monotonic reading (`a_measurement_during_a_forward_step_outlasts_that_step`).
If the clock is over 90 s ahead and no quorum answers, the command still places no bid and exits with 5. Prepared bids assume that the local clock stays near.
