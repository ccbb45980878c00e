# Running validators skipped a cutoff just after a crash

**Found by** four chaos seeds that passed or failed `median_accuracy` with each change of packet timing.

**Cause.** A crash took the quorum shortly before a cutoff. Validators learn of that from ICMP errors, at different times. Those that knew before the close cast no vote, so a minority
dated the cutoff's block. In `chaos-seed-310000533.toml` that depended on under 10 ms.

**Fix.** For 650 ms after the end of a session leaves no quorum, a validator that reaches a majority still votes at cutoff closes. In a partition it already did, because it notices nothing for that long.

**Failed attempt.** Without the majority, two of four validators dated the blocks in `sealed-backlog-after-restart.toml`.

**Cost.** Such a cutoff can now be decided by the running validators' votes where it was `missed` before.

**Open.** The same split can occur at the end of the 650 ms, in a longer outage. A minority also still dates the block if most honest stake is down, as in `majority-paused-at-cutoff.toml`.
We did not measure how much rarer the failure has become.

**Test.** `chaos-seed-310002115.toml`, whose cutoff block was 3.3 s from the median reading without the fix.
