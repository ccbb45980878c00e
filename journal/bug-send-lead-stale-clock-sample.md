# `auction send --lead` sent after the cutoff, or not at all under `nohup`

**Found by** an independent model tester. One reply that was 1 s late, 21 s earlier, made the bid late.

**Cause.** A measurement counts its whole delay as clock error. The loop that meant to measure every 5 s read the same cached sample for 60 s. Separately, the
command installed a SIGHUP handler over an inherited `SIG_IGN`.

**Fix.** Each pass measures anew. That alone leaves a slow last measurement, so the offset now moves only as far as a measurement proves, given its
duration. An ignored SIGHUP stays ignored; the disposition comes from `/proc`, because reading it otherwise needs `unsafe`.

**Cost.** One lookup every 5 s while waiting.

**Tests.** `only_a_fast_measurement_sets_the_clock_back`, and `send_under_nohup` in `crates/dalton/tests/cli/prepared.rs`.
