# A stall of the protocol thread made a validator miss a cutoff's close

**Found by** an independent model tester, by reading. It was reproduced on a node whose protocol thread sleeps, not on unchanged processes.

**Symptom.** A stall from the preceding close until the cutoff, which can be 50 ms, cost the validator its cutoff vote. The same stall costs no regular vote.

**Cause.** The close thread knows one deadline, and repeats it at the block interval until the protocol thread sets the next. A cutoff's close lies between those repetitions.

**Fix.** It also gets the deadline of the first cutoff in the following second. That reading is taken 2 ms after the close, and only if the protocol thread has not set the exact deadline by then.

**Cost.** One lookup of the next cutoff per close. The simulator has its own timer, which is unchanged.

**Test.** `protocol_thread_that_stalls_across_a_cutoff_still_votes_at_its_close` in `dalton-node/tests/cluster/clocks.rs` timed out without the fix.

**A second cutoff.** An independent model tester then stalled most protocol threads for 800 ms, and a cutoff 100 to 200 ms after the first was `missed`. The close thread now gets every cutoff of the following second,
which are at most 20. `each_cutoff_deadline_is_due_once_between_the_repetitions` covers that.
