# Market histories under small budgets

A reading of the market found subtractions and lookups without a proof, any of which would abort every validator. Random histories had reached none, but they had no recoveries or issuance, and
their work rarely spanned blocks. Six of 47,000 seeds of an earlier, lost test had made no progress.

`mixed_operations/small_budgets.rs` adds chain recoveries with and without a lost key, issuance up to the greatest supply, amendments, extreme amounts and rates, changed credit limits, freezes,
opening timeouts, roll-overs and a switch from rules version 4. The feature `testing` lowers the budgets to as little as one bidder or three steps a block, and the replay restarts from a snapshot at every height.

| Suspicion | Check | Result |
| --- | --- | --- |
| Subtractions of holds and debts; lookups in grace periods and provisional limits | 2,400 seeds, with 42 clearings by the since removed set-off, and 1,200 more of the older test | No panic, stall or divergence |
| Seeds without progress | Five of the first 100 seeds stalled | The test's fault: a queue of small books exceeded 32 pairings, and it sent no reports of bid keys. The six earlier seeds may have had that cause |
| Fixed-point error in a direct solution | 1,500 nested, nearly closed cycles of 30 to 300 accounts, with debts up to 2^64 - 1. The suite runs 100 | All reach a clearing vector |
| One round per 5 minutes of a gap in a halt | 1,000 overdue loans, shipped budgets | 144 blocks after a day's gap and 1,013 after a week's. It ends, but grows with the gap and the loans |
| A snapshot misses a field | Once, every block of the ledger's tests outside the market also ran on a ledger restored from its parent, up to height 3,000 | Equal outputs |
| `list_open_auctions` includes a voided auction | Reading | Its only caller removes those with `find_auction_cutoff` |
| The audit disagrees with a bid's result | Every finished auction of the histories is audited. Scoped keys and proposals by reading only | No disagreement |

**Not changed.** A late round could give one period for the whole gap of a halt. Its end would then depend on the block that runs the round, and with it which other offer an account takes next,
so an outage could change a default.
