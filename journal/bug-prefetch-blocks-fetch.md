# A prefetch kept a validator from ever fetching a batch

**Symptom.** In one chaos seed, a validator stayed at height 40 for 100 s. It repeated only a cutoff's prefetch, which no peer answered.

**Cause,** from the code and a unit test; the seed was not rerun. A prefetch does not know its block's height, and guesses one. A source finds a batch that it has stored only by that height.
The fetcher keeps one request per batch, and the prefetch renewed it at each timeout, before the block that needed the batch could.

**Fix.** A request records the lowest height for which its batch was needed in the last two ticks. No higher one renews it.

**Test.** `a_prefetch_does_not_keep_a_batch_from_being_requested_at_its_height`.
