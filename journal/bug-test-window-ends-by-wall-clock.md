# A test's open window could end while it ran

**Found by** a full CI run. `an_archive_node_follows_a_recovery_that_discards_blocks_of_its_open_window` failed once, with its discarded blocks just before 11:20:00.

**Cause,** from the log's times. An archive's windows end at multiples of their length, here 10 minutes. The discarded blocks were thus in a finished window, and the archive node exited, as it must.
Two more tests share that set-up.

**Fix.** The set-up waits for the next window if the current one has at most 30 s left. The assertions are unchanged. The failure was not reproduced on purpose.

**Cost.** One run in 20 waits for up to 32 s. The product is unchanged.
