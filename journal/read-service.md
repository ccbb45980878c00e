# One read service, off the protocol thread

## Problem

Every balance, status and access check was a closure on the protocol thread, 16 per round. With private
reads one query makes up to four of them. Validators and archive nodes each had their own dispatch.

Readers of stored blocks repeated each other's work. 21 s after an auction of 8,000 bidders, each lookup
of a settlement decoded all settlement blocks, and held them against the clients' memory budget.
An archive counted 15 times a block's size for each statement, so about ten of them filled that budget.
In both cases the node closed the connections.

## Options for the state

Only the last was built. The others were rejected by reading the code.

| Option | Why not |
| --- | --- |
| A read-write lock on the ledger | A commit waits for a reader that the scheduler has suspended, and the protocol thread is real-time |
| An immutable copy per block | Balances are copy-on-write in chunks of 2 KB. A block that changes 12,000 of 10,000,000 accounts would copy about 20 MB, and the hash indexes cannot be shared at all |
| A mirror that applies each block's changes | Chosen. It costs a second commit, on another thread. The mirror is a `Ledger`, so no query is written twice, and a node that executes without voting can publish to the same thread |

The status is published too, at each commit and at most every 10 ms otherwise. A stored `is_current` would be wrong after a
suspension of the process, so it carries its expiry, and reads wait if the status is older than 250 ms.
A height is announced before any certificate leaves, so a client that holds one never reads an earlier state.

## Measurements

A shared AMD EPYC host with a load of 75 on 32 cores. The new code is a development build, and 0.6.0 a release build,
so only the differences within a row compare.

One validator with private reads. 16 HTTP connections read balances for 5 s. CPU time of the protocol thread, in three alternating runs:

| | Reads | Without readers, ms | With readers, ms |
| --- | --- | --- | --- |
| 0.6.0 | 23,799; 19,876; 22,955 | 66; 66; 64 | 810; 636; 805 |
| Mirror | 17,295; 19,044; 23,201 | 97; 105; 106 | 104; 99; 95 |

So a read cost that thread about 30 µs, and now costs it nothing. `ledger-reads` takes 52 to 68 µs per read in this build, with the signature.
The cost of publishing the status was not measured apart from the difference between the builds, nor at 64 validators.

`measure_execution --blocks 200`, with 1,000,000 accounts and 6,016 transfers per block, median per block in three alternating runs:

| | Commit, µs | The mirror's update, µs | A whole copy, ms |
| --- | --- | --- | --- |
| Without `--mirror` | 772; 764; 767 | | |
| With it | 831; 843; 763 | 772; 802; 731 | 9; 9; 70 |

The protocol thread makes a whole copy at the start, after a state sync, and if the mirror is 2,000,000 transactions behind.
By the sizes of its tables, the mirror takes about 25 bytes per account and 40 per unexpired transaction.

2,000 lookups of settlements within 8 s, 140 blocks after an auction of 8,000 bidders, one run each:

| | Answers | Closed connections | Median |
| --- | --- | --- | --- |
| 0.6.0 | 204 | 1,796 | 4.0 s |
| Shared blocks and the index of settlements | 2,000 | 0 | 2 ms |

The two changes were not measured apart. The effect on the latency of a peak was not measured.

## Shared blocks

- A validator's request looks in the cache before it queues for a disk thread, and again on that thread. Waiting for another request's
  load would be simpler, but that load waits for its own address's turn, so one slow address could delay all readers of a block.
- An archive caches by the hash of the stored frame. It still reads the store, because validators sample archives before they prune.
- The cache has no library. It needs a weight, an expiry, one load per key, and values that are freed at eviction.
- A statement's page queues for memory by the size of recent blocks. It starts from the largest size, so the first pages run three at a time.
- A new stream displaced the least active one of its own address, whose reader reconnected. Now only a stream without data for 10 s is displaced.
  Refusing every newcomer would let dead connections behind a proxy keep the slots.

## Next steps

1. `ledger-reads` is one thread, and all sockets share another. For 100,000 reads per second, put the mirror behind a lock that only readers and
   the updater share, and make `Service` `Send`. HTTP can then call `answer_query` directly. Today it passes each query to the sockets' thread.
2. The three kinds of stream have one dispatch, but two implementations each: a validator's follow the tip, and an archive's end.
   `account_streams`, `blocks` and `recent_blocks` of `dalton-node` should move to `dalton-node-server` when a second kind of node needs them.
3. The binary protocol's `Overloaded` has no time to retry. HTTP sends `Retry-After: 1`.
4. An archive's streams of whole blocks still count against the budget that closes connections, because they last as long as their reader stalls.
5. A statement still scans each block once per reader, and an archive reads it from the store each time.
