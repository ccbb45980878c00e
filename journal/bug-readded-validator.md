# A genesis key that was added again at another index could never start

**Found by** an independent model tester.

**Cause.** A start asked its endpoints for proofs only if it did not find its key. On an empty directory it found the key in the
genesis set, and bound the new directory to that index.

**Fix.** A start without a data directory always asks its endpoints first, and so does `archive restore`.

**Cost.** That start waits for the timeout of an endpoint that does not answer.

**Test.** `a_genesis_key_that_is_added_again_at_another_index_starts_on_an_empty_directory`.
