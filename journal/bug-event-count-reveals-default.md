# The number of a block's events showed a default

**Found by** an independent model tester, on real processes. Without a key it read `event_count` at an auction's maturity: 3 for three repaid loans, and 6 for three defaulted ones. The result names the borrower.

**Cause.** Salts hide an event's content. But every proof states the size of the tree, its own index and, by its length, the size again.

| Option | Judgement |
| --- | --- |
| Leave the count out of an empty selection | A public event's proof has it too |
| Two leaves for each loan, paid or not | It hides the maturity's default, but not the number of loans in later collections of arrears |
| A random number of unused leaves at the end | The index of a public event still counts the private ones before it |
| A random gap before every event | The sum of many gaps estimates their number |
| A secret permutation | Statements and cursors need the order |
| **A constant size, and one secret gap before each auction's run of private events and each public event** | Chosen. Verifiers do not change |

**Fix.** Rules version 5 commits to the events with `SparseTree`. Cursors use the same indexes, since they would otherwise count the events too.

**Cost.** A proof has 21 hashes, 672 bytes. Building the tree takes about 40 hashes for each group. A reader can no longer tell that a selection is complete, so it merges the answers of more than `f` stake for every block with events.

**What remains.** The header shows whether a block has events at all. So a maturity without any shows that its borrower waits or has a grace period, unless something else happens in that block. Blocks of earlier rules keep their counts.

A second independent model tester made that a probe: after one cent to a borrower in arrears, the next header had events in 10 of 10 tries, and in none for another account. I had thought that only the maturity was exposed.
A tree in every block closes both, and was built as one condition in `commit_events`. But a stream must then ask more than `f` stake for every block. One Python stream read 200 empty blocks from 16 validators, in one run each on a busy host:

| | Requests | Received | Time |
| --- | --- | --- | --- |
| A tree only with events | 1 | 0.53 MB | 0.7 s |
| A tree in every block | 1,451 | 4.5 MB | 6.4 s |

With 64 validators that extrapolates to about 10 Mbit/s for each stream of an idle chain, and every pruned block needs a read at each archive. Streams on slower links would never catch up, so it was undone.
Covering only some blocks fails, because the prober chooses the block, and can repeat. A cheap fix needs a stream that each node filters for its reader, which is a new request. `known_issue_header_shows_that_a_recipient_is_in_arrears` is expected to fail.

**Tests.** `proofs_do_not_count_the_events_of_another_auction`, and `test_event_count_does_not_reveal_a_default` on processes.
