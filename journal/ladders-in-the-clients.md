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

A single bid's default stayed 1 unless there is a ladder. Taking the highest version plus one would have turned a repeated command from a harmless `stale_bid_version` into an amendment.
Python's `place_bid` promises no lookup, so it learns of another client's ladder only from a stale result, and then sends once more.

## Skipped ladders

One validator's selection of a block's events can omit the event, and a withdrawal would then look successful. So the client reads the sender's stream for that one block, from more than `f` stake.
It does so only after a transaction with several ladders, and after the certificate. `submit` and `submit_transactions` never do, so a program in a cutoff's peak chooses when to pay for it.

## Limits

The check reuses the opening's code, with the limits of the present. Outstanding principal can still be repaid before the cutoff, so a refusal can be overridden. For a refinancing it uses the whole limit, since the loans that it replaces are not known.
Funds are not checked, because members fund an account just before the cutoff.
