# Private reads

## Problem

Anyone who reached a port read every balance, loan and losing bid, and connections were plain. The options below were compared by reasoning, unless a figure is given.

## Proving a key

| Option | Why not |
| --- | --- |
| A signature on each request | A verification per read, and a hardware key would sign each one |
| A challenge from the node | A round trip more, and state between HTTP requests |
| TLS client keys | They do not pass a proxy, and name no account |
| **A token bound to the TLS session, or over HTTP to the node's key and an expiry** | Chosen. The first needs no clock. For the second, a refusal carries the node's clock, so a wrong local clock costs one round trip |

The header is `Dalton-Token`, because proxies use `Authorization` for their passwords and log URLs. Tokens replaced the archives' signed data request, which every archive would have accepted from another.

## Deciding access

`dalton-client-protocol/src/access.rs` has one exhaustive match over requests and one over replies. A node supplies only a reader's clearance and an auction's auctioneer.
A stream can reply only through a sender that checks the clearance, which a validator caches for one height.

An archive holds no ledger. Deriving key sets from blocks would repeat the ledger's rules, so it asks more than `f` stake. One lookup per connection would add a round trip to each of
the 782 pages of a statement of 200,000 entries. So it caches an answer until it receives a block with anything but transfers, bids and confirmations. The cost is that it serves no private data without validators.

## Indirect leaks

| Leak | Decision |
| --- | --- |
| A block's events came only as a whole, so an auctioneer's audit file held other auctions' settlements | `BlockEvents` can be a selection with Merkle paths. A stored or followed block must still be complete |
| A Merkle path shows the hash of the next event, and the public result's neighbour is a settlement. A header shows the hash of the changed balances. 100 bidders, 1,000 amounts and 1,000 rates are only 10^8 guesses | Salts from a running hash of transactions, whose nonces are random. A salt is one more element of the path, so certificates keep their fields. A seed from the block alone fails, because a settling block can be empty |
| `get_settlement` read all settlements to prove that one is absent | A query for one. Absence now rests on more than `f` stake, or on all archives |
| Blocks list transaction ids, so an id is no secret | A lookup needs a party's key, or a second hash of the body |
| Only a loan in default stays after its maturity | An absent loan is denied like another's |
| A demand curve has a level for each losing bid | It belongs to the book |
| Entries show each id's result | Any account may read them, because they prove an expiry after pruning. Ids have a random nonce, and name no account |

## The cost of TLS

The guess was one round trip, which is 1 ms to the nearest validator. `auction send` instead took 53 to 87 ms longer to the wire ([figures](figures-of-earlier-releases.md#the-cost-of-tls)).
Twenty runs of `clock status` on loopback took 1.16 and 1.35 s with TLS, and 0.26 s without. AWS-LC seeds its generator from CPU jitter: in a separate program its first random number took
32, 42 and 32 ms, and 0.05 ms when built with `AWS_LC_SYS_NO_JITTER_ENTROPY=1`. `.cargo/config.toml` now sets that; the figures are from before.
`cargo install --git` does not read that file.
