# 10,000 chaos seeds that guided no fix

`dalton-bench simulate scenarios/chaos.toml --seeds 730000000..730010000` on e5bc394, in runs of 500 seeds. 439 seeds failed. The `median_accuracy` failures of the first 1,000 are [traced](bug-minority-dates-blocks.md).

| Check | Seeds | Median | Worst | Worst seed |
| --- | --- | --- | --- | --- |
| `median_accuracy`, a cutoff's block | 297 | 0.7 s | 7.9 s | 730002849 |
| `median_accuracy`, another block | 87 | 0.4 s | 6.7 s | 730001949 |
| `recovery` | 50 | 2.4 s | 4.6 s | 730001881 |
| `fair_capacity` | 3 | 2.3 s | 2.7 s | 730004553 |
| `timely_inclusion` | 2 | | | 730000991, 730001531 |

In the last two, the auction's creation got `invalid_auction_times`. No other check failed: none of durability, agreement, the honest time range, backdating or confirmed inclusion.

On 0.3.0, 5 of 4,000 seeds failed. Its checker had no `median_accuracy` and allowed 20 s for many recoveries, so the rates are not comparable.

On 02a7eda, 418 of the same seeds fail: 365 `median_accuracy`, 49 `recovery`, 3 `fair_capacity` and 1 `timely_inclusion`. Part of the difference is a corrected checker.
Eleven seeds of the last three checks were traced, to [Byzantine leaders](bug-successive-byzantine-leaders.md), [hidden batches](bug-hidden-batches-slow-backlog.md),
[a single holder](bug-single-holder-pauses-commits.md), [a late creation](bug-late-auction-creation.md), and [a silent source](bug-silent-source-delays-followers.md), which is fixed.

## The 64-validator suite

`every_scenario_passes_with_64_validators` fails on the same commit, without a violation. The attacker attacks fewer cutoffs than the failure bounds require:
none instead of 5 in `cutoff-attack-untimely-unsealed.toml`, and 2 instead of 3 in `cutoff-attack-packet-loss.toml`. The test stops there, so its resized scenarios did not run.
Both halves were traced later: [the attacker](bug-attacker-without-slot.md), and [the resized scenarios](bug-resized-scenarios-fail.md).
