# The default outage rule, and halts

## Extending by default

Under `close`, an outage across a cutoff dropped bids that honest validators had accepted. Four scenarios show that for auctions without terms, and no consensus rule has removed it.
Their sealed variants, `sealed-bid-after-*.toml` and `sealed-byzantine-disconnection-at-cutoff.toml`, extend once and lose no accepted bid.

| Option | Judgement |
| --- | --- |
| Change what `extend` does | Its JSON and bytes are in released certificates, and an open auction would change its terms at the upgrade |
| Optional fields in `extend` | An absent field would have to mean the old rule in JSON and the new one in Python |
| A new rule, `extend_then_close` | Chosen |

30 s lets delayed bids commit, and their clients resend, well within a bid's 120 s lifetime. A longer extension lets more later cutoffs overtake the auction. I did not measure other values.

An extension would hide a missed close from the scenarios that expect no lost bid, so those now also expect `extension_count` to be 0.

## Halts

**Bids continue.** If a halt refused them, an operator could halt and resume around a competitor's accepted bids, and the close would still be `complete`.

| Option for a cutoff that passes | Judgement |
| --- | --- |
| Move it far ahead, and back at the resumption | Clients and validators rely on cutoffs that only move later |
| Extend it repeatedly | The time of the resumption decides the order of two held cutoffs, and so a dependent roll-over's default |
| Reorder them in the resumption's block | That can move a cutoff whose close is already being voted on |
| Extend repeatedly, and give each a final cutoff that it takes on reaching its current one | Chosen |

Stopping the collection would make every auction that closed just after the halt wait for its end. So loans are collected, and the [grace periods](cancelling-and-postponing.md#grace-periods) prevent the defaults.
