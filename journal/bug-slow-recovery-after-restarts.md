# A bare quorum took over 2 s to recover from restarts

**Found by** chaos seeds 9000377 and 9200231, with 2.1 s each. Seed 170 passed with 1.9 s. A message between their farthest validators takes 163 ms.

| Seed | Cause | Fix |
| --- | --- | --- |
| 9000377 | After an outage, a silent leader is replaced without a round of suspicions. That failed after a restart: the last close was converted to monotonic time, which saturates at the process start, and unmeasured round trips counted as 2 s | The age of the close is taken from corrected time, and the round trip counts as at most 350 ms |
| 9000377 | A link copied its `Control` bytes only after a loss, so the first loss on each new connection delayed a vote by about 400 ms | It also copies them for the first 2 s of a session |
| 9200231 | Liars hid batches of a cutoff. The leader waited for a fetch timeout, then for missing statements, and the restarted followers then fetched | After a reconnection, the leader asks for statements and shows its certificate as soon as it has one |
| 170 | Suspended validators had noticed no outage and chose a successor by placement, the others by order. Two views followed each other | A loss or gain of clock synchronization also suspends placement for 2 s |

Each file was run with its own seed and 19 others. Rows include those above them.

| Change | 9000377: own seed, median, runs over 2 s | 9200231 |
| --- | --- | --- |
| None | 2,085, 1,850, 9 | 2,139, 2,029, 10 |
| Placement; the transport's round trip; statements requested at the first attempt to propose | 2,089, 2,087, 12 | 2,115, 1,894, 9 |
| Corrected time; copies | 1,879, 1,627, 1 | 2,280, 2,110, 11 |
| Statements and certificate as soon as it is assembled | Not run | 1,761, 1,371, 5 |
| The 350 ms limit instead of the transport's round trip; [contact probes](bug-alternating-one-way-partitions.md) | 1,737, 1,465, 0 | 1,569, 1,399, 6 |

**Failed attempts.** The transport's round trip, used until the first clock probe, lengthened the wait for a dead leader by up to 170 ms. The first attempt to propose is too late
for the request, because it waits for the next close's votes.

**Cost.** Up to 512 KB of copies per session, and one certificate to each peer per recovery. A batch whose only holder is still unreachable after a reconnection is declared missing
one fetch timeout earlier, which makes the close `degraded`. Statements count only once every reachable validator has answered or the fetch has failed.

**Open.** Six of the other seeds of 9200231 take up to 3.8 s. The three slow ones that we traced, on earlier builds, had a [silent Byzantine leader](bug-successive-byzantine-leaders.md).
Seed 310000533 takes 1,996 ms, and took 2,002 ms on an intermediate build: a view change, an epoch change and a clock step at the new leader followed each other. Its margin depends on packet timing.

**Tests.** Both seeds' files, `a_stall_from_before_the_process_start_replaces_a_silent_leader_without_other_suspicions`,
`a_resumed_validator_requests_the_same_successor_as_one_that_regained_its_quorum` and `statements_count_only_after_a_fetch_failure_or_an_answer_from_every_reachable_validator`.
