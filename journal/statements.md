# Statements with balances

## Problem

A statement had no balances, ended at the archives' last window, and took 20.6 s for 200,000 entries. No header commits to a balance in a way that one
account can open, archives do not execute, and the blocks of 0.4.0 cannot gain events.

## The source of a balance

Only the chosen option was built.

| Option | Why not, or why |
| --- | --- |
| An event with each changed balance | Certified, but every transfer gets slower, and old history has none |
| Sum from the genesis file | Reads all history, and a client lacks the account table |
| Subtract from the signed current balance | A day of last year costs a year of entries. It is the fallback for recent times, for chains without archives, and if archives disagree |
| The archives' last snapshot, plus at most an hour of entries | Chosen. It needs the same trust as the completeness of a list |

Holds have no events, so a statement shows a *booked* balance that includes them. The ledger's market harness now compares it with the sum of the
entries after every recorded block, under every rules version. The former amounts omitted issues and redemptions, and booked a loan to oneself as a payment.

## Speed

Alternating runs on 8 cores, as text: 20.6, 21.1 and 21.6 s before, and 2.0, 1.7 and 1.6 s after. These changes were made together, and not timed alone:

- A page has up to 8,192 entries instead of 256, and each header once. The archive no longer searches a block again for each entry.
- A cursor is a position in the block instead of a count of the account's entries. It means the same at every node, so pages can end inside a block, and the client's partial pages are gone.
- An entry that several nodes send is verified once, with its signatures in batches on several threads.

| Later change | Before | After |
| --- | --- | --- |
| A stream with an end gets a page per block. A statement until now had waited for a heartbeat, which no test showed | 5.04 s for 10 entries | 0.13 to 0.15 s |
| Rows are formatted on several threads, and printable ASCII is not escaped | JSON: 3.0 to 3.5 s | 2.2 to 2.5 s |
| Python's line is a named tuple with its own parser | Statement 4.5 s; stream 8.3 to 9.4 s | 2.9 to 3.6 s; 6.2 to 6.9 s |

All figures are for entries in few blocks. An archive decodes each block that has an entry, and the client verifies its votes on one thread, so
200,000 entries in as many blocks will be far slower. That was not measured, and needs an index of positions in the store.

## Streams

One task looks up each account of a new block in a map of streams, and reads the touched streams' clearances in one request to the protocol thread.
A stream that is behind reads stored blocks, and skips others' blocks with a Bloom filter per block. Validators build those filters even without streams; that cost was not measured.
Only heartbeats, every 5 s, grow with the number of streams.

One validator could omit an entry without a trace, so a client merges more than `f` stake. That is 22 streams per client with 64 validators, which gateways must replace.

One validator with private reads and TLS, from the first frame about a block to each entry, p99 of two runs:

| Streams | 10 accounts touched | 1,000 | 6,000 |
| --- | --- | --- | --- |
| 1,000 | 0.2 and 0.3 ms | 17.2 and 16.5 ms | |
| 18,000 | 1.1 and 0.9 ms | 17.6 and 17.8 ms | 166 ms, one run |

The process reached 608 MB. The host's limit of 20,000 descriptors excluded 25,000 streams. A touched stream costs 18 to 28 µs of the one client thread, so
50 ms covers about 2,000 of them. A gateway whose blocks touch more needs one server thread per core, each with its own connections and `AccountStreams`.

## Open

An archive that advances each page by one position delays a statement without limit, as it could before with one millisecond. `--archive` avoids it.

## The cost at the reference load

With 16 validators in six regions at 40,000 tx/s on an idle 32-core host, release 0.4.0 and 5ba40f23 ran alternately. This compares all changes of the release together, savings included.

| Build | Cores per validator | p99, ms |
| --- | --- | --- |
| 0.4.0 | 1.06, 1.03, 1.02 | 557, 566, 558 |
| 5ba40f23 | 1.04, 1.04, 0.97 | 567, 567, 559 |
