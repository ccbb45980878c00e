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
