# Cancelling an auction that a recovery had voided aborted every validator

An independent model tester recovered a chain, which voided an open auction as `shares_lost`, and then ran `auction cancel`. The cancellation was certified as `applied`.
Every validator aborted in the next block, and again at each start, because the mark was in the committed state. `auction postpone` aborted them once.

**Cause.** `check_control` inferred from a future cutoff that the auction was open, and excluded only the void reason `cancelled`. A recovery is a second way to end an auction before its cutoff.

**Fix.** `Market::is_auction_open` asks the open books. Rules version 5 gives `auction_already_cancelled` for both operations. The block that follows a mark skips an auction that is not open, under every rules version, so a halted chain continues with the new binary.

| Option | Verdict |
| --- | --- |
| Fail the cancellation under rules version 4 too | Rejected. The halted chains hold a certificate that says `applied`, and that block must replay |
| A new result code | Rejected. Released clients could not decode it, and the remedy is the same: the auction is over |
| Check for an open book first in `postpone_auction` | Rejected. A postponement with invalid times of such an auction has committed as `invalid_auction_times` under version 4 |

**Tests.** `market::phases` sends 13 operations in 15 phases, for both directions, and then runs each auction to its end and replays it from snapshots. It found no further abort.
`a_chain_on_which_release_0_5_0_aborts_continues` starts from the files of a chain that the released binary halted.

**A wrong guess.** The phase test first seemed to find an auction that never ends. Its own blocks jumped over every cutoff, and its outage rule extended without a limit.

**Cost.** None.
