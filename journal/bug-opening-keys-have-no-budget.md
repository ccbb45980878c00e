# One block verifies any number of opening keys (open)

**Found** as a known issue without a test: with hundreds of auctions at one cutoff, other closes were `degraded` or `partial`.

**Cause**, from a model's reading of the code, without a profile. Execution skips the verification of a key that the validator's own workers have recovered.
A validator that is slower than the submitters verifies the others on the protocol thread, up to 1,024 in a block, and cannot close a block meanwhile.

**Options**, none of them built.

| Option | Problem |
| --- | --- |
| Reject keys beyond a budget per block | A rejected key is submitted again only after 2 s, and one auctioneer could use up another's budget |
| Limit the rate of each submitter | Each has other auctions, so the total grows with the validators. Faulty ones ignore it |
| Verify on workers when a batch arrives | Batch checks would need each auction's sealing key, which is ledger state, and votes would wait for them |

**Expected to fail.** `known_issue_one_block_verifies_any_number_of_opening_keys` counts the verifications of one block.
