# `auction send --lead` could skip the cluster's time and place no bid

**Found by** an independent model tester. A bid was prepared on a clock that was 2 minutes slow, and sent on a correct one. The command sent it
at once and got `expiry_too_far`.

**Cause.** The wait ended without any measurement if the file's clock offset said that the moment had passed. A forward step of the local clock
during the wait could end it likewise.

**Fix.** The command always attempts one measurement, and then counts on the monotonic clock.

**Cost.** A command that starts after its moment sends one lookup later. If that lookup gets no answer, it waits for a quarter of the time until
the cutoff, at most 30 s, and then uses the file's offset. If the cutoff appears to have passed, it waits 30 s.

The 30 s wait and the monotonic clock [made bids late](bug-lead-waits-past-cutoff.md), and were replaced.

**Test.** `a_lead_counts_from_the_cluster_time_despite_a_wrong_stored_clock_offset` in `dalton`. No test steps the clock during the wait.
