# A quorum that needed one slow disk committed nothing

**Found by** an independent model tester, on real processes.

**Symptom.** With one of four validators down and another at 2 s per log sync, no block committed in 150 s. With 300 and 700 ms, commits paused for 13 and 31 s.

**Cause.** A view's first commit waits for three successive syncs of the quorum's slowest member. The timeout allowed for the own or the majority's disk, for at most 2 s,
and stopped growing at 4.56 s.

**Fix.** The wait that the fastest quorum reports extends the deadline by up to four times its length, and only until one timeout after the last report, so it ends with the fault.
Byzantine validators can hide that wait by claiming fast disks and not voting. From the eleventh failed view on, any voter's wait therefore counts, up to a limit that doubles per view.

**Rejected.** Removing the cap would make every long outage end with a long timeout. A first version counted any voter's wait from the fifth view,
which would have let a run of Byzantine leaders lengthen its own timeouts.

**Cost.** After more than ten failed views that no voter has missed, a false claim lengthens a Byzantine leader's timeout, to about as long as those views took and at most 262 s more.

**Tests.** `slow-disk-in-quorum.toml` had no commit during its 60 s fault, and now has gaps of 9.2 s, which is three syncs. It uses 3 s per sync, because at 2 s the simulator,
unlike the processes, still committed every 15 s. `slow-disk-withheld-votes.toml` had none in 150 s. The tester's script commits 32 blocks in 90 s.
