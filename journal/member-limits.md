# The order of limits, and members' own limits

**Problem.** Twelve bidders with equal sheets and equal credit won 3.1 to 6.1 million instead of 5 each, because credit went to bids in ledger order,
and routing shuffles a sheet. A key with only the scope `bid` lent its account's balance at -42150%. Both were seen on real processes of 0.6.0.

**Order.** Checking sorts each bidder's bids by the rank that clearing gives them, then by id and version. An auction keeps its order for life
(`has_rules_version_6`), because bids placed before the switch were sized for the old one. Ties in proration still go by position: that decides one lot, and no status.

## Fixing the limits at the cutoff

| Option | Verdict |
| --- | --- |
| Copy each bidder's limits into its participant, as for credit | Every closing pays, and a deferred book still needs a log of changes |
| Keep a clone of the whole persistent map per closed auction | Free in memory, but a snapshot writes it once per queued auction |
| Log the previous limits at an account's first change after a cutoff | Chosen. Closing copies nothing, and deferred books need no special case |

The log's key is the last queued cutoff. That can decrease, when a later auction finishes first, so a change is logged only if no entry has a cutoff that is as late.

## Exposure

A second kind of credit line would need its own corrections for pending accounts and deferred books, and a scan of the account's loans when the limit is set.
Instead the loans keep a derived sum per bidder and auctioneer. Clearing reads it, and adds the repayments since the cutoff from a log.
That equals the value at the cutoff plus earlier awards, because one auctioneer's auctions clear in order and wait for pending bidders.
`promise-check` uses the other method, with corrections, so the two check each other.

The hold is bounded by the limit, and not by its unused part. The unused part is not fixed at closing, and if it ever rose, an award would exceed the hold.
The cost is a larger hold for the second or two until the settlement.

## What the auctioneer reads

A key's rate limits are the bank's reservation prices, so a settlement omits them, and an audit takes their statuses as given. Stating them would add no proof:
the audit could only take them from the same certified event. The unused exposure is stated only if the bids exceed it.

A creation beyond a key's limits lacks authority instead of having a result, because a result would also be that of a copy with other signers.

## Cost

`measure_auctions --bidders 1000 --bids-per-bidder 100 --ladders`, release build without LTO, thread CPU time on a shared AMD EPYC host, 15 alternating runs.
Each figure is the median of the runs, and then their range. All three rows have the larger `FinalBid`, whose own cost was not measured.

| Variant | The block that ranks 100,000 bids, ms | A block of the maturity, ms |
| --- | --- | --- |
| Ledger order, and no sum per bidder and auctioneer | 56 (18 to 59) | 0.96 (0.95 to 0.97) |
| One sort by bidder and rate, which is what remains | 64 (28 to 70) | 1.01 (1.00 to 1.07) |
| One list per bidder, each sorted | 72 (24 to 81) | 1.01 (1.00 to 1.03) |

The guess that many small sorts would beat one large sort was not confirmed.

## The encoding of the parameters

Each of four added parameters had taken a sentinel value. Writing every new chain in a plain version 2 would have changed each chain id, and with it the leader order
of every seeded scenario. Switching at release 0.7.0 is impossible, because 0.6.0 hashes the configuration that names it. So a value keeps the lowest version that holds it,
and later versions share one length-prefixed extension.
