# A void batch of an earlier rules version became valid

**Found by** a model that read the code. It was not shown on processes.

**Symptom.** Release 0.2.0 voids a batch with an encoding of 0.3.0, because it cannot decode it. A later release that fetched that block executed the batch, got another header and halted.
Archive verification refused the block. Replay from the own store follows the stored validity, and was right.

**Cause.** Decoding did not depend on the block's rules version.

**Fix.** `CheckedBatch::restrict_to_rules` voids a batch with an encoding that is newer than the block, in execution and in archive verification. The pool still decodes a batch once,
because it may enter a block of either version. The match over operations is exhaustive, so a new one must state its version.

**Cost.** One pass over the transactions of a block under earlier rules.

**What remains.** Releases 0.1.0 and 0.2.0 share rules version 1, so a block does not say which encodings it knew. A batch of 0.1.0 with a correctly signed transaction in an encoding of 0.2.0 still has this effect.

**Tests**, each seen to fail without the fix: `a_batch_with_an_encoding_of_later_rules_is_void_in_a_fetched_block` in `dalton-consensus`, and
`a_batch_is_valid_only_under_rules_that_know_its_encoding` in `dalton-archive`.

**Expected to fail**, for what remains: `known_issue_a_batch_that_release_0_1_0_voided_for_its_encoding_is_valid`.
