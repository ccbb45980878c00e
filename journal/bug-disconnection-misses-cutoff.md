# Liars that disconnect can make a close missed (open)

**Found by** reading the design. `byzantine-disconnection-at-cutoff.toml` shows it as an expected failure: one of four validators is down, and the Byzantine one disconnects.

**Cause.** A validator that hears no quorum refuses bids and casts no cutoff vote. The close is `missed`, and the auction's outage rule applies.

**Why it stays.** The two remaining validators receive the same messages as in a partition of four honest validators into halves. To count the bids here, they must
accept bids and vote there too. The close of every outage that leaves more than `f` stake connected would then count, with the bids of only the clients that reached that stake,
and `extend` would no longer give the others a second chance. One rule cannot count the first case and extend the second.

**Failed attempt.** Validators voted at closes, and counted as available, while they heard more than `f` stake. Each figure is one simulation:

| Scenario | As shipped | With the attempt |
| --- | --- | --- |
| `byzantine-disconnection-at-cutoff.toml` | `missed`, 3 bids lost | `degraded`, the same 3 lost |
| `partition-extends-auction.toml`, without liars | Extended, no bid lost | Not extended, 3 bids lost, and the cutoff's block is 1,125 ms before the median reading |

The attempt left the second condition of admission, that peers with more than `f` stake hear the validator. Removing it could save the bids of the first row, but cannot restore the extension.
