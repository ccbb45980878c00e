# An independent check of account authority and private reads

A model that wrote neither feature read the code against the requirements, and ran it on processes on loopback. Each fix has a test that failed without it.

## Findings

| Finding | Rejected | Fix |
| --- | --- | --- |
| A settlement's `funds_cents` was the lender's whole balance. After a bid of 100.00, the auctioneer read 1,000,000.00, and so would anyone with the audit file. The walk of all routes missed it, because it does not count the auctioneer as another reader | Omitting it: the audit needs it. A cap at the offering: the auctioneer chooses that | A cap at the sum of the opened bids, or one lot. No status depends on more |
| A repayment by a stranger gave `missing_role` or `unknown_loan`, which shows a default after the maturity | | `unknown_loan` for all but the parties |
| The salt's secret started at zero. After an upgrade it was public until the first transaction, and an account that sent each block's first one kept knowing it | Hashing every transaction, which costs each transfer a hash | It also covers the sealing state, whose dealer logs are random and private |
| A server at an archive's URL named another archive's key in a 401, and got a token that the other accepted | A challenge, which it can relay. Binding the token to the URL, which a node behind a proxy does not know. A new field of `Endpoint`, which breaks programs and is of no use to `--archive` | The key is part of the address, and never taken from a response |
| With 65,536 failing proposals, a key with the scope `bid` kept a two-owner account from proposing its removal for a day | A count per key | Only owners approve proposals |
| An auditor's key with the scope `bid` read the whole chain | | Only owner keys and the scope `read` carry that role |

Tests that read a balance from `funds_cents` now add an invalid bid that lifts the cap. The random market test bounds it from below only by the bids.

One finding is a known issue. A validator holds one copy of an id, so a copy whose key is removed before it executes displaces one that another key signed, until the client sends that again.
Holding both would let anyone with a transaction's bytes multiply it by reordering or omitting signatures, at its account's expense.

## No finding

| On processes with private reads | Result |
| --- | --- |
| Two of four validators rotate their keys. A client has the genesis file and only their endpoints | It reads and transfers, over TLS and HTTP |
| Validators prune an auction, after two archives have confirmed it | The auctioneer audits it, and the bidder reads its award and statement. Another member is denied |
| A fifth validator is added and staked | It votes |
| The client's clock is off by +3 days, -3 days and -4 minutes, over HTTP | It reads |
| An auctioneer audits a block with 25 MB of bids and proofs | The export verifies |

Only read, not run: repeated and reordered signers, replayed proposals and references, caches of signatures, shares at admission, scopes with refinancing, the role `recovery`,
and the state that a snapshot derives. The removal of a validator was not tried with private reads.
