# A store whose last commit votes were for a missing block allowed no recovery

**Found by** reading, and reproduced by the [seeded recovery test](seeded-recoveries.md), which builds such proofs from real votes.

**Symptom.** After `archive restore`, the other validators stayed one block behind. From reading, `propose` then refused for good, because the missing child was certified. If the disks held that child, the output did not name what the store had seen.

**Cause.** A block's proof can be the votes for a descendant, as after a view change. A killed archive's store can end between the two.

**Fix.** The restore ends before such blocks. `chain recover --archive` adds them as prepared blocks, refuses a plan without them, and names the missing child under `Loses`. The recovery so gives them new proofs. Catch-up ignores a proof whose descendant a recovery has discarded, since a finished window keeps the old one; no test covers that.

A store and the validators that are restored from it later still serve that old proof. An independent model tester reached this state on processes, and showed that such a certificate made the next `propose` fail. It now ignores descendants that an earlier recovery may have discarded: `a_kept_block_whose_votes_are_for_a_discarded_child_permits_the_next_recovery`.

**Rejected.** Keeping the old proof: every validator would serve a certified header of the discarded child for good.

**Limit.** A validator's disk that ends there, and has also lost its log, still makes `propose` refuse. Its operator can empty it.

**Test.** Seeds 1 and 5 failed.

**Cost.** A restore and a proposal read 63 more blocks.
