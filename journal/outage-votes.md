# One outage rule per auction

**This rule is built, but reverted by 65beb72b.** Only the section on ladders applies to the product. With the rule, `chaos-successive-fetch-timeouts` with 64 validators recovers in 3,476 ms,
or 3,589 together with the grouped verification of ids. Its known failure is bounded at 3,100, and 0.6.0 takes 3,097. In the traced run, view 8's leader needs 740 ms for the oldest certificate of an announced auction, and the next two views fail too.
One seed costs 11 CPU minutes, so other seeds were not compared. With both changes, 117 of the 193 variants with 64 validators ran and passed, and the mark `recovery_net_max_ms` of `chaos-seed-9200231` could go.
Shorten that recovery, or show with 20 seeds that 0.6.0 is as slow, and then revert that commit.

**Problem.** A close had one status, so a validator without a quorum had to decide for all auctions at once whether to vote. It decided from its committed state, which is stale in an outage.

| Case | Result in 0.6.0 |
| --- | --- |
| Half of the validators have committed an extendable auction, and the others vote for a `close` auction with that cutoff | The certified auction settles empty, and a bid sent 2 s early is late. 0.5.0 extended it |
| [Its creation is in flight](bug-uncommitted-auction-not-extended.md) | It settles empty |
| [An extendable or voidable auction shares the cutoff, or an extendable one precedes it](bug-void-auction-makes-later-bids-late.md#what-is-open) | Everyone abstains, and an accepted bid is late |
| [A partition into three groups](bug-partition-below-close-threshold.md) | The groups without a bid abstain, with the same result |

**Decision.** Every punctual validator votes, and signs whether it is an [outage vote](../docs/cutoffs.md#votes-without-a-quorum). The ledger, which knows each auction's terms at the right height,
decides which votes count for it. A stale validator can now only fail to list a bid. It can no longer close an auction. `preserves_outage_rules`, `needs_outage_vote`, `is_vote_needed_by_absent_stake`
and three queries about the finality of a whole cutoff are gone.

## Which outage closes get a block

A block for each would make an outage across 500 cutoffs cost 500 blocks.

| Option | Verdict |
| --- | --- |
| A supported batch, and a final auction in the parent state | Not built. A block's time and batches would depend on the ledger, so clients, archives and audits could no longer derive them from its votes alone, unless the block stated the outcome in a further field |
| A supported batch, and honest outage votes list nothing unless they hold a bid in a final or unknown auction | Built. Support needs an honest listing, so the voters apply the condition on the state. If they are wrong, that costs one needless block and changes no result |

Outage votes stop at the 32nd pending cutoff, where a block's certificates stop. With 64 validators, votes at 500 cutoffs would be 31,500 signatures for each to verify on reconnection.

## When an extension starts

A later cutoff's block is dated in the outage, and passes the earlier cutoff. An extension from that time [once left its bidders 1.5 of 30 s](bug-abandoned-closes-drop-bid.md#votes-at-a-final-cutoff).

| Option | Verdict |
| --- | --- |
| Suspend the auction: it has no cutoff until a later block | Not built. The order of settlement, pending accounts, grace periods, halts, audits and every client assume that an open auction has a future cutoff |
| Move a provisional cutoff when a block reaches it, as a halt does | Not built. Bidders would see a cutoff that does not apply |
| Extend at once, and restart the extension in each next block, up to the first that is not dated in the outage | Built. It is one bit of state, and one more `auction_extended` event |

Two mistakes in the first version of the restart, both found by reading:

- It moved the auctions one at a time. One that came within 50 ms of a cutoff that had yet to move took that cutoff, which reordered them. All now leave the schedule first.
- A restarted extension has two offers of a grace period that end in the future, and a cancellation withdrew only the first.

An independent model reviewer found two more by reading:

- A restart can keep the cutoff, if both blocks move it to a near one. Its empty offer of a grace period then replaced the first.
- `BlockVotes::verify` asked whether a certificate has a block before it verified it. With support, that had become quadratic in lengths that a leader chooses: 4 billion steps for 8 MB.

## Ladders

An independent model tester lost an accepted ladder in an outage, because one of its auctions was `missed` and the transaction fails as a whole. Its other auctions then ended `complete`.

The validator could have recorded the loss when the result committed, but that can follow its vote at the next cutoff. So the ledger does: a late ladder passes the unconfirmed validators of its closed auctions,
or all of them after a miss, to its open ones. A confirmed validator cannot have lost it, so a ladder that is late after a `complete` close changes nothing. The cost is that a bidder can make another auction `partial`
by signing such a ladder on purpose, within one maximal lifetime of the first cutoff.

## The model

`cutoff_model` has a second search, in which each honest validator can lack a quorum and the liar sets its flag either way. It leaves out restarts, view changes and new configurations, which read no flag.
It adds five properties, holds with equal and uneven stakes, and finds five planted defects: an ignored flag, a close that one outage vote makes `missed`, outage votes that list nothing, that prove the lists
of an extendable auction, and that give a block without support. It covers one close, and not the ledger. `market/outage_votes.rs` and the random histories cover that.

## Tests that described the old mechanism

Six scenarios required a `missed` close for an auction without terms, because an extendable one shared or preceded its cutoff. That was the defect. They keep their faults and seeds, and now require
no `missed` close and exactly one extension. Four scenarios used a shared cutoff only to keep everyone from voting, so that a pinned close was needed. Each has a copy, `pinned-close-*.toml` or
`failing-bid-at-pinned-close-without-cutoff-votes.toml`, that pauses the voters instead and keeps the old expectations.

The checker took an empty outage vote for a reading that the next block had to match, and reported `median_accuracy` and `time_accuracy` in two scenarios. Such a vote replaces an abstention, so it now counts only for
a block before its cutoff.

## Cost

- A missed close's certificate now holds the empty outage votes, about 110 bytes and one signature each.
- An outage can have more blocks that a minority dates: three instead of two in `bid-after-half-pause-pinned-before-cutoff.toml`, where the second cutoff now has one.
- A final cutoff without bids is `missed` again in a partition whose total stake is not `3f + 1`.
