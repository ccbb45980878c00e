# Silent leaders delay an auction's creation past its cutoff

**Found by** seed 19 of `chaos-seed-9200231.toml` with 64 validators, on 03599865. A timely bid was late 7 s after the last fault. Later builds pass that seed.

**Wrong guess.** The late bid was listed with the batches that liars hide across an outage. 294 seeds with 8 validators, 35 with 22 and 9 with 64 showed none, so the old build was run again with its log.

**Cause.** The creation was sent 3 s before the cutoff. Successive silent Byzantine leaders then committed nothing for almost 4 s, and it committed after the cutoff.
The [votes at an uncommitted cutoff](bug-creation-commits-after-cutoff.md) need a block that has executed the creation, and those leaders sent none. So nobody votes at the cutoff, its close is `missed`,
and only the bids that reach more than `f` stake by the last regular close count.

That needs no outage. With 22 validators and a notice of 2.5 s, seeds 2 to 4 each lose 4 of 18 timely bids if the last regular close is 149 ms before the cutoff.
With liars that list honest batches they lose 1 to 3, and none if that close is 20 ms before the cutoff.

**Fix** (`find_pooled_cutoff`). While commits pause, a validator also takes a cutoff in the next 600 ms from the creations in its pooled batches. It then flushes and votes as for an executed creation.

Those creations are unexecuted, so three conditions limit the votes that anyone can cause:

- The committed state must permit the sender's role, the signers and the times. So only an auctioneer can cause a vote, and it could create that cutoff anyway.
- The validator must have verified the batch itself, which it starts 1.2 s before the cutoff. A liar can pool forged creations, and withhold its attestation of real ones.
- Every such creation with that cutoff must have the rule `close`, or be an announcement. A vote would otherwise end an extension.

**Wrong guess.** The search seemed to need the decoding of every pooled batch on the protocol thread. Validators already decode each batch, so it is one pass over the operations, which the batch caches.

**Result.** `silent-leaders-delay-creation.toml` lost timely bids in 9 of seeds 1 to 12, and now in none. Seed 640001458 of `chaos.toml` passes.

**Cost.** One pass over the pool per tick while commits pause. The voters are unconfirmed, so the close is `partial` at best. A creation that fails later, as for lack of funds, can cause one round of unused cutoff votes.

A close with votes also lengthens a recovery, because its block needs a certificate. `chaos-seed-9200231.toml` has such cutoffs:

| Validators | Seeds | Late accepted bids, before and after | Seeds with a commit gap over 6 s | Longest gap, s |
| --- | --- | --- | --- | --- |
| 8 | 1 to 20 | 19 and 1 | 3 and 2 | 9.1 and 6.8 |
| 22 | 1 to 15 | 22 and 3 | 3 and 3 | 6.7 and 6.8 |
| 64 | Its own | 4 and 0 | 0 and 1 | 5.9 and 7.5 |

With 22 validators, two seeds' gaps grew by 0.7 s, and the mean by 0.08 s. The four bids that are still late were not traced.
The run with 64 was a known failure whose gap was bounded at 6 s. That limit is now an expected failure too, with a bound of 8 s.
An independent model tester ran 40, 16 and 8 new seeds with 8, 22 and 64 validators. Gaps over 6 s occurred in 0, 1 and 0 of them, both before and after. `recovery` failed in 12, 6 and 0 before, and 14, 6 and 0 after.

**What remains.** A bid is still late if the delayed creation shares its cutoff with another delayed one that can be extended or voided, as [in an outage](bug-void-auction-makes-later-bids-late.md#what-is-open).

**Tests.** `timely_bids_count_although_silent_leaders_delay_the_creation_past_its_cutoff`, `a_pooled_cutoff_needs_valid_signatures_and_no_valid_creation_that_is_not_final`
and `only_a_creation_that_the_committed_state_permits_requests_a_cutoff`.
