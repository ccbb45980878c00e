# An auction with the rule `void` made a later auction's bids late

**Found by** an independent model tester, on four processes. Two of them paused across two cutoffs. The earlier auction had the outage rule `void`, and the later one `close`.
The later close was `missed`, and 4 or 5 of about 30 accepted bids were late, in 3 of 3 runs.

**Cause.** A validator [without a quorum](../docs/cutoffs.md#votes-without-a-quorum) abstained unless every earlier pending cutoff was final. That rule exists for extensions, which the later close's block would start during the outage.
A `void` auction is voided by whichever block passes its cutoff, so the abstention gained nothing.

**Fix** (`preserves_outage_rules`). An earlier cutoff prevents the vote only if a miss can extend one of its auctions.

**Cost.** As at every such vote, the running validators date the block.

**Test.** `bid-after-half-crashes-earlier-void.toml`. It has one late bid without the fix, and none in eight seeds with it.

## What is open

| The other auction | Why a vote is no fix | Expected failure |
| --- | --- | --- |
| Shares the cutoff, and can be extended or voided | A close has one certificate and one status. With the vote it is not `missed`, so that auction would close against its terms | `bid-after-half-crashes-shared-cutoff.toml` and `bid-after-half-crashes-shared-void.toml` |
| Has an earlier cutoff, and can be extended | The extension counts from the block that passes that cutoff. The first version of these votes [left its bidders 1.5 of 30 s](bug-abandoned-closes-drop-bid.md#votes-at-a-final-cutoff) | `bid-after-half-crashes-earlier-extension.toml` |

Both need new execution rules, which were not built: a status for each auction, and an extension that starts at the first block after the outage.
