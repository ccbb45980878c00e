# One unanswered batch request stopped commits for up to 53 s

**Found by** an independent model tester, on real processes. Chaos seeds 310000005 and 310001930 are the same bug.

**Symptom.** A validator that had once caught up over a delayed link later requested batches from a Byzantine validator that served none. It asked nobody else for 10 to 53 s,
while the quorum needed its vote.

**Cause.**

- The deadline included twice the transfer time at the source's measured rate, without a limit. At the smallest window that was 38 s per MiB.
- Nothing restored a shrunken window, so a delay of minutes ago set today's deadline.
- A source that answered other requests got four times as long again.
- One outstanding copy of a 4 MiB batch filled the reserve of the lowest block.
- Requests that an ended session had lost waited for their deadline.

**Fix.** The transfer time counts for at most 500 ms. That limit doubles from a batch's third request on: with a fixed one, duplicates of a large batch would share a slow link
and none would complete. A delivering source gains at most 1 s. Windows are restored once nothing is missing, the reserve holds two copies of any batch,
and a new session times out the old one's requests.

That left seed 310001930 at 1.9 s: an honest source answered all but three batches, which then got the transfer time of the whole queue. While commits are paused,
a request that its source has skipped now gets none. The seed recovers in 1.4 s, down from 2.5 s.

Applied to every fetch, these limits doubled the timeouts of a catch-up over 70% used links. While the peers commit without the validator, the transfer time therefore counts
for up to 2 s, and a delivering source gets four times as long.

**Cost.** While commits wait for it, a batch that takes over about 650 ms to arrive is requested more than once: six times in 16 s. A Byzantine source that answers in order and slowly can still hold
its share of a fetch for 1.65 s and two round trips.

**Tests.** The scenarios `silent-source.toml` (a gap of 22.2 s, now 0.6 s), `chaos-silent-sources.toml` and `chaos-successive-fetch-timeouts.toml`, and seven tests in `batch_fetcher/tests.rs`.
