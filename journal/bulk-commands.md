# Onboarding from a table, and sealing many bids

The targets were 100,000 accounts within 60 s, and 11,000 sealed bids within 1 s. All figures are from development builds, on 8 reserved cores of a busy 32-core host.

## Onboarding

| Question | Rejected | Chosen |
| --- | --- | --- |
| Transactions | An operation with 400 accounts. A transaction names at most two accounts in execution, privacy rules and archive indexes | The existing operations, up to three per row |
| Resuming | A progress file, which can be lost, and cannot know the outcome of what was in flight | No state. A registration and a reference each apply once, so an amount needs a reference |
| An existing account's roles | Setting them. A repeated run would restore a revoked role | They stay, and the report says so |
| Two-person operators | 300,000 proposal files, beyond the limit of 65,536 | `--key` once per owner |
| Expiry | Signing everything first, which expires behind a slow link or module | Chunks that grow while one takes under 3 s |

Three runs, with four validators on the same cores:

| Table | Seconds |
| --- | --- |
| 4 rows | 0.22, 0.21, 0.25 |
| 100,000 addresses | 8.0, 7.8, 7.1 |
| With names and amounts: 300,000 transactions | 21.2, 21.0, 18.8 |
| The same again, signed by two owners | 21.6, 20.0, 19.7 |

Each single control, such as `account freeze` or `money redeem`, then took 82 to 173 ms: one block.

The first test found that the table reader took a title above a `name` column for a misplaced row, and a row above the header with a mistyped address for a title. Both are fixed.
Of 103 generated variants of two tables, none was misread.

## Sealing from Python

A bidder costs one pairing per auction, 1.3 to 1.8 ms, which held the GIL. It now releases it, and a bid no longer passes through JSON. These are the ranges of three runs in seconds, or one run for the last row.
The runs did not alternate, so the gain in the first two rows is partly the host's load.

| Bidders × bids | Threads | Before | After |
| --- | --- | --- | --- |
| 110 × 100 | 1 | 0.47 to 0.58 | 0.27 to 0.36 |
| 1,100 × 10 | 1 | 2.2 to 2.6 | 1.6 to 2.2 |
| 1,100 × 10 | 8 | 2.8 to 3.0 | 0.65 to 0.69 |
| 2,750 × 4 | 8 | Not run | 1.2 to 1.4 |
| 11,000 × 1 | 8 | 27 | 4.0 |

Signing adds 0.3 to 0.5 s. The last two rows miss the target. One pairing per auction and an exponentiation per bidder would be cheaper, but needs our own copy of the library's timelock encryption.
