# A step of the source at boot dated blocks an hour ahead

**Found by** an independent model tester, with two scripts on four honest processes.

**Symptoms.** Two machines booted an hour fast, and NTP stepped them back while their validators waited for a quorum. Blocks were then dated an hour ahead, and the chain halted when the clocks returned.
In a variant no block was wrong, but a third validator reserved its batch slots an hour ahead and refused every transaction, also after a restart.

**Cause.** A clock that had never aligned followed a forward jump of its source, and ignored a backward jump or a slew. Its peers aligned to that time, and counted it as a confirmation of their own.

**Fix.** Until its first alignment a clock is its source plus the stored correction, which it drops as a restart would (`Clock::follow_source`).
An unsynchronized peer confirms a time only with its source. Requiring synchronized peers would have delayed the first batch after every joint restart.

**What remains.** If most of the first quorum is still an hour fast when it aligns, so are the blocks.

**Tests** in `dalton-clock/tests/mesh/repairs.rs`: `provisional_clock_follows_steps_and_slews_of_its_source_in_both_directions` and `step_before_the_first_quorum_leaves_no_clock_an_hour_ahead`.
