# Review of the 0.5.0 candidate

A model that had not written the code read the protocol, ledger and test changes from 3525fc39 to the candidate, 44f31c11.

## Findings

All come from reading. None was reproduced.

1. **The candidate cannot decode some valid snapshots.** Since be369d70, `CowVec` takes every element's size from the first. An element of `ClosedAuction::contents` has 1, 10 or 14 bytes: no content, a noncompetitive bid or a competitive one. A snapshot fails to load if a queued auction has opened bids of two kinds. Decoding element by element fixes it without a format change. The load generator seals only competitive bids.
2. `PeerLimits` sets `voters` to all validators on any `RelayedVotes`, even a refused one. That peer's later answers may then hold unrequested votes.

No other defect was found in the inquiry, the leader's deadline, settlement, voiding, the cipher, the curve test or the chunk window.

## Runs

Each is one `dalton-bench run` on a busy host. All passed.

| Validators | Faults |
| --- | --- |
| 14 | `equivocated-ids-in-honest-votes` for 12 s, with an auction |
| 7 | `distant-holders-of-cutoff-votes` for 15 s, with a `cutoff_votes` liar |
| 7 | Four auctions of 700 bidders, `corrupt_shares`, kills of six and three validators after cutoffs, a wiped disk, snapshots every 16 blocks |
| 4 | A switch of release with an open auction, then a kill |

Not run: a snapshot download (the wiped validator replayed blocks), damaged or stale snapshots, replay of rules versions 1 to 3, voiding, books beyond one block's budget, and `dalton testnet`.

## Changed tests

| Change | As strict? |
| --- | --- |
| `many_bids_displace_transfers_only_during_a_shortage` and two `transfers_displace_no_bid_*` tests are deleted with their mechanisms | Not shown. The new admission test has one bid and no sustained load. The tests of `send_budget.rs` were not read |
| `one_snapshot_precedes_the_switch_also_after_a_restart_from_it` is deleted | Replaced: the switch test requires an inherited ledger |
| Revocation asserts `forbidden` only after the streams end | Slightly weaker |
| Tests of block budgets | Exact, but for four to eight times the budget |
| `bare-quorum-loss-bursts`, the block window, the start of `rejoin_max_ms`, two former known issues | Stricter |
| Seven attacked cutoffs of eight, instead of six of seven | Yes. One miss is still allowed |
| All others | Yes |
