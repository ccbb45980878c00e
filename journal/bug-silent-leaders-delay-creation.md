# Silent leaders delay an auction's creation past its cutoff (open)

**Found by** seed 19 of `chaos-seed-9200231.toml` with 64 validators, on 03599865. A timely bid was late 7 s after the last fault. Later builds pass that seed.

**Wrong guess.** The late bid was listed with the batches that liars hide across an outage. 294 seeds with 8 validators, 35 with 22 and 9 with 64 showed none, so the old build was run again with its log.

**Cause.** The creation was sent 3 s before the cutoff. Successive silent Byzantine leaders then committed nothing for almost 4 s, and it committed after the cutoff.
The [votes at an uncommitted cutoff](bug-creation-commits-after-cutoff.md) need a block that has executed the creation, and those leaders sent none. So nobody votes at the cutoff, its close is `missed`,
and only the bids that reach more than `f` stake by the last regular close count.

That needs no outage. With 22 validators and a notice of 2.5 s, seeds 2 to 4 each lose 4 of 18 timely bids if the last regular close is 149 ms before the cutoff.
With liars that list honest batches they lose 1 to 3, and none if that close is 20 ms before the cutoff.

**No fix was attempted.** Validators could take cutoffs from the creations in their pooled batches. Those are unexecuted, so the votes that anyone can cause in that way would need a limit.

**Test.** `known_issue_silent_leaders_delay_a_creation_past_its_cutoff_and_make_bids_late`.
