# An archive asked a silent archive twice more before it reported a loss

**Found by** a model, while restoring `LOSS_TIMEOUT`. Two expected-failure tests had lost that limit of 30 s when their bugs were fixed, and used the harness's 60 s.

**Symptom.** One of the waits took 10 to 11 s. The other, with a registered archive that accepts connections and never answers, took 24.5 to 26.1 s in four runs.

**Cause.** Each request to that archive takes 3 s to time out. The verdict came after 18 s. The auditor then retried and salvaged the same window
at once, before it saved and reported the loss.

**Fix.** After the first loss, both wait for as long as the verdict's own attempt took. The original wait then took 16.4 to 19.7 s in eight runs.

**Tests.** `an_archive_that_never_ran_does_not_block_pruning_after_a_lost_window` and `a_new_store_passes_a_gap_in_the_history_of_all_validators` have their original waits again.
Both also pass without the fix, the first with only 4 s to spare.
The second exceeded 30 s once in ten runs, on two cores of a host with a load average of 370, where tests with 60 s timed out too.
