# Liars that disconnect can make a close missed

**Found by** reading the design. `byzantine-disconnection-at-cutoff.toml` shows it: one of four validators is down, and the Byzantine one disconnects.

**Cause.** A validator that hears no quorum refuses bids and casts no cutoff vote. The close is `missed`, and the auction's outage rule applies.

**Why one rule cannot fix it.** The two remaining validators receive the same messages as in a partition of four honest validators into halves. To count the bids here, they must
accept bids and vote there too. The close of every outage that leaves more than `f` stake connected would then count, with the bids of only the clients that reached that stake,
and `extend` would no longer give the others a second chance. One rule cannot count the first case and extend the second.

**Failed attempt.** Validators voted at closes, and counted as available, while they heard more than `f` stake. Each figure is one simulation:

| Scenario | As shipped | With the attempt |
| --- | --- | --- |
| `byzantine-disconnection-at-cutoff.toml` | `missed`, 3 bids lost | `degraded`, the same 3 lost |
| `partition-extends-auction.toml`, without liars | Extended, no bid lost | Not extended, 3 bids lost, and the cutoff's block is 1,125 ms before the median reading |

The attempt left the second condition of admission, that peers with more than `f` stake hear the validator. Removing it could save the bids of the first row, but cannot restore the extension.

**Fix.** The conflict exists only where a miss extends or voids the auction. At a [final cutoff](bug-abandoned-closes-drop-bid.md#votes-at-a-final-cutoff), a validator without a quorum now accepts bids and votes.
Peers with more than `f` stake must hear it, or half of the stake with its own, which matters for four validators. The half alone failed with 64, of which 29 remain. A smaller group is more likely cut off from a running quorum, to which a refusal sends the client.
In five seeds the close is `degraded` and no bid is lost. The scenario has lost its mark.

**Cost.** If `f` liars talk to both sides of a partition, the side without a quorum can accept a bid that the other never lists. The result names its validators as unconfirmed.

**What remains.** With the default outage rule the liars can still cause its two extensions, in which no bid is lost.
