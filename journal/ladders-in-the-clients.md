# Ladders in the clients

A ladder wins only with a version above every other of its bidder, and a transaction's result cannot say which ladders it skipped, because auctioneers read it. The clients had to supply both.

## The version

| Source | Verdict |
| --- | --- |
| The user | Rejected as the default. A forgotten increment is a stale ladder, and one below a single bid's leaves that bid in force |
| The clock | No lookup. But milliseconds overflow 32 bits in 49 days, machines differ, and every `--bid-version 2` after a ladder would be stale |
| A lookup at a recent height | It can miss what another process has just got certified |
| A lookup after a new block, plus one | Chosen. A draft then counts on by itself, so only the first ladder waits |

Two clients that read the same version tie. An id starts with its expiry, so with equal lifetimes the later signature wins, as a user would expect.

A model tester broke that twice. Python signed ladders for 115 s, so its older ladder beat a prepared one for 85 s; it now uses 30 s too. A proposal's expiry is rounded up, and can still win such a tie, which the loser reports.
Two prepared files also get one version, so sending the first again undid the second. `auction send` may make no lookup, so it records an applied file beside it.

A single bid's default stayed 1 unless there is a ladder. Taking the highest version plus one would have turned a repeated command from a harmless `stale_bid_version` into an amendment.
Python's `place_bid` promises no lookup, so it learns of another client's ladder only from a stale result, and then sends once more.

## Skipped ladders

One validator's selection of a block's events can omit the event, and a withdrawal would then look successful. So the client reads the sender's stream for that one block, from more than `f` stake.
It does so only after a transaction with several ladders, and after the certificate. `submit` and `submit_transactions` never do, so a program in a cutoff's peak chooses when to pay for it.

## Limits

The check reuses the opening's code, with the limits of the present. Outstanding principal can still be repaid before the cutoff, so a refusal can be overridden. For a refinancing it uses the whole limit, since the loans that it replaces are not known.
Funds are not checked, because members fund an account just before the cutoff.

## Times

Four local validators with 150 ms blocks, private reads and TLS, and the optimized test profile, on eight cores of a shared and busy AMD EPYC host. Each figure is the median of seven runs in milliseconds, with the slowest in brackets.
The runs followed each other, so each started just after a block and waited a whole interval for the next.

| Ladders × steps | 1 × 2 | 8 × 15 | 16 × 32 | 10 × 100 |
| --- | --- | --- | --- | --- |
| Transaction, in bytes | 594 | 3,422 | 9,982 | 15,150 |
| `auction bid --ladder` | 300 (307) | 301 (305) | 301 (314) | 302 (311) |
| Its CPU time, as a mean | 19 | 31 | 55 | 84 |
| `auction send` | 148 (156) | 151 (156) | 149 (152) | 150 (155) |
| Python: `replace_ladders` | 299 (301) | 300 (302) | 301 (302) | 302 (315) |
| Python: sealing and signing drafts | 1 (6) | 19 (20) | 25 (31) | 19 (23) |
| Python: submitting | 150 (152) | 150 (158) | 150 (151) | 150 (154) |
| Python: the lookup of skipped ladders | 0 (1) | 1 (2) | 1 (6) | 1 (2) |
| `POST /v1/transactions` | 150 (154) | 150 (151) | 150 (153) | 150 (151) |

The size does not matter: a ladder takes one block, and one more if its version is looked up first. `--sheet` took 336 ms for 100 single bids.
The second block is the price of a version that covers everything certified so far. `--prepare` and drafts move it away from the cutoff.

With one of the four validators paused, 13 banks each amended 8 ladders of 15 steps at a lead from 0 to 300 ms. In one run, those from 175 ms on had all new steps, and the others all old ones.
