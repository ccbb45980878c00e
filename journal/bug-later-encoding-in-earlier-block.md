# A void batch of an earlier rules version became valid

**Found by** a model that read the code. It was not shown on processes.

**Symptom.** Release 0.2.0 voids a batch with an encoding of 0.3.0, because it cannot decode it. A later release that fetched that block executed the batch, got another header and halted.
Archive verification refused the block. Replay from the own store follows the stored validity, and was right.

**Cause.** Decoding did not depend on the block's rules version.

**Fix.** `restrict_batches` voids a batch with an encoding that is newer than the block, in execution and in archive verification. The pool still decodes a batch once,
because it may enter a block of either version. The match over operations is exhaustive, so a new one must state its version.

Releases 0.1.0 and 0.2.0 share rules version 1, so the first fix left a batch of 0.1.0 with an encoding of 0.2.0 open. The certified `batches_hash`
covers each batch's validity. A version 1 block now uses the decoding of 0.1.0 exactly if that gives the certified hash.

**Cost.** One pass over the transactions of a block under earlier rules, and two under version 1.

**Tests**, each seen to fail without the fix. In `dalton-consensus`: `a_batch_with_an_encoding_of_later_rules_is_void_in_a_fetched_block` and
`a_batch_with_an_encoding_of_release_0_2_0_has_its_certified_validity_in_a_fetched_block`. In `dalton-archive`:
`a_batch_is_valid_only_under_rules_that_know_its_encoding` and `only_rules_version_1_may_void_a_batch_for_an_encoding_of_release_0_2_0`.
