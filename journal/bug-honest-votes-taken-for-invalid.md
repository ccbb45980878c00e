# A close with a quorum of votes was skipped

**Found** by the simulator, in seed 20000595 of `scenarios/chaos.toml`. `bounded_influence` failed: closes at which a quorum had voted were skipped, and their transfers got a later time.

**Cause.** Liars gave the honest validators different batches for the same slots. Each honest vote then listed more ids that the others did not know than the leader's budget for a whole selection.
An inquiry applied that budget to each vote, took the honest voters for absent, and skipped the close.

**Fix.** The limit per vote is what a minimal quorum can fit into a proposal (`get_max_unknown_ids_per_vote`). The leader still prefers a selection within its budget. No message or format changes.

**Tests.** `equivocated-ids-in-honest-votes.toml`, and `the_limit_of_unknown_ids_admits_every_honest_vote_and_a_quorum_at_it_fits_a_proposal` for 16, 64 and 128 equal stakes.

**Cost.** Under that attack a proposal can be larger, up to the frame's limit. In seeds 1 to 20 of `chaos-silent-sources` with 50 ms blocks, the longest gap averages 4,342 ms, against 4,019 in 0.5.0,
and two seeds exceed 6,000 ms instead of one. That is not traced; the leader may now fetch the batches of votes that it used to refuse.

**Open.** With very uneven stakes among about 64 validators or more, a minimal quorum has so many votes that an honest one can exceed the limit. That is a calculation; no run has shown it.

**Left out.** An earlier attempt also changed the leader's deadline and the inquiry's timeout. With those, `chaos-seed-310000533.toml` missed its limit.

**Marked variants.** `chaos-silent-sources` with 50 ms blocks and `chaos-successive-fetch-timeouts` with 64 validators then met their limits, and are now marked as intermittent, with the same bounds.
Seed 3 of the former pauses for 7,135 ms before and after, which `known_issue_silent_sources_pause_commits_with_short_blocks` shows. Of seeds 1 to 48 of the latter with six validators, seed 45 takes 2,430 ms, which `known_issue_successive_fetch_timeouts_delay_a_recovery_in_some_seeds` shows.
