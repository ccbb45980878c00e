# An attacker for the cutoff certificate

## Problem

The attacker of 0.2.0 chose which time votes its own validator saw. Under the new rule that validator assembled an honest certificate, so the attack
omitted nothing and proved nothing.

## Options

Filtering the cutoff messages too would still leave the validator's true vote and every resolved list in the certificate. So the attacker now makes the
proposals itself. What voters can do to any leader is a second behaviour, `cutoff_votes`.

An invalid proposal costs the leader its view, and with it the remaining cutoffs. It therefore passes its invalid certificates to the product's `verify`,
and proposes the most harmful one that is accepted.

## Planted defects

With 13 validators, 4 Byzantine and 3 delayed, and 7 cutoffs:

| Defect | Violations |
| --- | --- |
| None | 0 |
| Cited votes need not be present | 56 |
| A certificate without reports need not have every vote | 56 |
| The reports need not be a quorum | 56 |
| Cited lists may be omitted | 56 |
| A holder's statement counts as `Missing` | 55 |
| `Missing` needs only `f + 1` stake | 0, then 50 |
| A batch needs only `f` stake | 7, all backdated bids |

The `Missing` threshold survived at first. All messages to the late validators were delayed, so the leader's request arrived after the bids.
The scenarios now delay only the honest messages.

## Safe leads

64 validators, 21 Byzantine, in the simulator. The two columns are from different commits.

| Late honest validators | 200 tx/s | 40,000 tx/s |
| --- | --- | --- |
| 0 | 140 ms | 130 ms |
| 10 paused | 180 ms | 170 ms |
| 10 delayed | 180 ms | 170 ms |
| 10 with packet loss | 140 ms | 130 ms |
| 21 delayed | 210 ms | 210 ms |

## Bounds that the rewrite removed

`cutoff-attack-paused.toml` now pauses validators beyond `f`, and lost its bounds on leader influence (5 ms) and close spread (15 ms): both
measure 119 ms with 13 validators. `cutoff-attack-one-paused.toml` restores the 0.2.0 scenario with those bounds. It measures 0 and 3.7 ms on
both versions. It no longer requires 14 omitted bids, because the attacker now omits none.

## Where bids were lost

The expectation was that the last 250 ms would be the weak point. No attack on the round itself lost a timely bid. All three failures concerned bids that were
seconds early, which the leader can keep out of the ordinary blocks with the late validators' votes:

1. A batch expired just before the close, and its bids were flushed again only after it (`cutoff-attack-expiry.toml`).
2. Once that was fixed, the same happened to a bid that was accepted before its validator had committed the auction. It first showed at 40,000 tx/s with packet loss, with 13 bids.
   The leader also censored three of that run's seven creations, so the scenario now creates its auctions before the faults.
3. That run then lost 16 bids. The ten in the report were sent 5.3 to 7.7 s early, outside the 5 s in which bids have reserved capacity. The probable cause, which was
   not traced, is a refusal and then retries at Byzantine validators.
