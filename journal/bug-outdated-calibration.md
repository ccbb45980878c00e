# A repaired source put its old error into block time

**Found** by reading the promise of 50 ms against the documented limits, and reproduced in the clock's virtual mesh.

**Symptom.** The source of a validator with half of the stake was 1 s off, and was repaired while it was down. After its restart its corrected clock was 1,000 ms off.

**Causes.**

- The restart added the stored correction to the repaired source. The peers' disputes, which were as old, lifted the cap that would have removed it.
- The other validators had followed the wrong source at 2 ms per second, and had no quorum since. Their old disputes kept each other's caps lifted through their alignment.
  This showed only after the first cause was fixed and the test got the opposite sign: 57 ms after a fault of 30 s.

**Fix.**

- The calibration records source minus uptime. If that has changed by over 20 ms, the source has stepped or the machine has rebooted, and the correction is dropped.
  A boot id is not needed, because a reboot changes that difference by the previous uptime.
  Dropping it entirely was wrong: after a leap second, with one validator down, a rebooted one could not leave its source and was 974 ms off. A lifted cap therefore still reaches to the stored correction, if the median is there.
- A validator whose own dispute ends before its alignment forgets the peers' disputes. Only a synchronized peer can state one again.

**Cost.** The calibration has format version 3. Earlier versions load as before. After a reboot a clock starts from its source, as at a first start.

**Test.** `outdated_calibration_of_a_large_stake_shifts_no_clock`, seen to fail without either part. `reboot_of_one_stepped_validator_keeps_the_time_while_a_validator_is_down` covers the reboot.

## The same check discarded good calibrations

The uptime is `CLOCK_MONOTONIC_RAW`, against which a disciplined source moves by the oscillator's drift: 20 ms in 7 to 17 minutes. After 20 minutes down, two validators whose sources were 1 s off restarted from those sources, and moved the third.

`CLOCK_BOOTTIME` has no such drift, because the time daemon steers it. I rejected it on paper: it would hide a repair by slewing, which is chrony's default.
Allowing 100 ppm of the downtime is not enough either, since a repair of 1 s passes as drift after three hours. So the correction is kept only if the movement is within that allowance, and also within 20 ms or half of the correction.
A repair moves the source by all of it.

**Tests.** `calibration_outlasts_a_downtime_in_which_the_oscillator_drifts` failed before with an error of 1,000 ms. `repair_that_a_long_downtime_of_drift_could_explain_discards_the_correction` guards the opposite case.
