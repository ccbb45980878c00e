# An independent check of pins, view deadlines and changed fault tests

A model that had not written the code read the changes since 5df594e8 for what `f` stake can do with them, and compared each changed fault test with its predecessor.

## Defects

| Trigger | Result before | Fix |
| --- | --- | --- |
| A leader sends a late proposal to some validators, and requests the next view | They entered that view 290 ms apart, and its honest leader lost it in 8 of 8 seeds of `late-proposal-to-some-validators` | No view waits for a late proposal's votes: 0 of 8 |
| A liar lists a bid's body with its own key's signature, one pinned close before the original | The leader would pass the original's close as a duplicate. Found by reading, and covered only by a unit test | Copies are compared with their signatures |

**A wrong guess.** A true copy in an invalid batch did not displace a pinned bid in about 20 simulated variants, probably because the leader had verified that batch before it selected the votes.

## Suspicions without a reproduction

- Any authorized subset of a transaction's signatures is another copy, and is charged to its sender. With eight signers and a threshold of one, the 255 copies of a bid exceed the account's reserve for that second. With the fewest signers there is one copy.
- Liars that vote at once, but answer probes late, enter the voters' round trip. A leader that keeps `f` honest stake from voting could so raise a local network's commit timeout from 400 to at most 1,450 ms.
- `f` liars that stall their streams need one stalled honest stream to make a validator pass every fourth close.

## Runs

| Run | Result |
| --- | --- |
| `promise-check` on 4, 5 and 7 processes, two of them with loss and delay | No wrong answer. The run with 5 missed timing bounds on an overloaded host: its recorder started late, and three kills were recorded 2 to 4 s after they took effect |
| All seven validators are killed while they drain a 10 s backlog: 3 runs on processes, 18 simulated | No loss or wrong answer. One recovery took 2.3 s on the overloaded host |
| Two sealed cutoffs 300 ms apart with a crash, then a pinned close whose leader is killed: 2 runs on processes, 3 simulated | No missed bid |

## Changed tests

| Change | As strict? |
| --- | --- |
| `truthful_refusals` accepted any `unauthorized` for an account that changes keys | No. It now needs a state in the last 3 s in which the signers lacked authority |
| `accepted_bids` and `timely_inclusion` skipped the random accounts | No. They now skip only a bid that expires or lacks authority before its cutoff |
| The cutoff model replaced a restarted voter's time vote | No: the leader can still hold the earlier vote. It now checks both quorums |
| `isolated-leader` with 64 validators allowed 1,400 ms | No. The limit is 1,050 again, with a known issue. It took 1,351 at 5df594e8 too |
| The hidden-batches test lost seeds 4 to 7 | No: seed 6 failed. They are back, and 19 to 29 pass too |
| `median_accuracy` exempts a minority's pinned block that counts a bid | No. The guarantee is narrower, and the checker implements its new wording. It accepts a bid of any auction |
| `quorum_required` exempts one-way partitions of an eighth of the quorum | No. The guarantee is narrower, with the same checker |
| `backlog-after-heavy-loss` may fail `fair_capacity` | No. Of 10 seeds, 8 failed before and 8 after. The longest pause rose from 2.6 to 4.4 s |
| `catch-up-spare-bandwidth-4-mbit` fails it | No: 1 seed of 10 before, and 3 after. Its bound is now 2,700 ms instead of 4,500 |
| Further marks and bounds with 64 validators | No. Of six that were compared, five failed at 5df594e8 too, but `jitter-after-slow-links` passed |
| The close model's progress needs two successive misses | Weaker for progress and stricter for accuracy, like the new windows. A unit test covers separate misses |
| A faster quorum's limit starts when it forms | Yes. The former limit could expire before that quorum existed |
| `confirmed_inclusion` skips a refused auction | Yes. `timely_inclusion` still judges its bids |
| A switch of release excuses late time votes | Yes, now that it is one restart and no bid |
| A backlog needs a gap of 350 ms | Yes. It changes nothing from 117 ms blocks on, and the 50 ms variants that bound the figure have gaps of seconds |
