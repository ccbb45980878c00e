# A repair ignored the blocks in a copy's open window

**Found by** an independent model tester, on real processes. `archive verify --repair-from` found no copy of a damaged block that a backup held in `tails/`.

**Cause.** The rebuild of a finished window read only its sources' finished windows.

**Fix.** Past a source's end, it reads that source's tail. It does not at the 126 heights below a recovery block: a backup from before the recovery can hold discarded blocks there, and they verify.

**Test.** `a_finished_window_is_repaired_from_the_open_window_of_a_copy`, and for the guard `a_repair_takes_no_block_just_below_a_recovery_from_the_open_window_of_a_copy`.

**Cost.** One scan of a source's open window per window that needs it.
