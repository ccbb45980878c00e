# Dropped transactions wait for the hedge budget

**Symptom.** In the cutoff attacks the slowest transaction took 27 to 30 s, and some expired. 16 validators with five liars and 10,000 tx/s show the same,
because each client has the rate that it has among 64. The 13-validator tests send 10 tx/s, which the least burst of 64 hedges covers.

**Cause.** Each attacked cutoff delays honest batches, so clients time out and hedge hundreds of transactions. The budget refills by about 40 per second. At the seventh cutoff
the liars sign conflicting batches and are excluded, so all that they had accepted is lost. Those transactions then waited for the empty budget.

**Options.** The slowest transaction in ms, and the resends. Simulated on those 16 validators, seed 1.

| Option | `cutoff-attack-delayed` | `cutoff-attack-packet-loss` |
| --- | --- | --- |
| Before | 29,276; 59,500 | 30,204 with 56 uncertified; 23,037 |
| No hedge budget, to confirm the cause | 4,777; 93,816 | 1,895; 33,656 |
| An overtaken transaction uses the budget of refused ones | 4,896; 61,604 | 2,133; 19,142 |
| **An overtaken transaction needs no budget** | 4,172; 62,432 | 1,937; 23,573 |
| The same, and overtaking also shortens the proof timeout | 4,345; 73,083 | |
| The same, with one probe hedge per 100 ms from the timeout of a calm period | 4,221; 70,186 | |

A transaction is *overtaken* once it has taken 250 ms longer than a newer one of the same client did. Queueing at every validator keeps the order, so the budget still
bounds the hedges that it was built for. Bids are no evidence, because they have priority. Hedges now go newest first, so one proof releases all older ones even if the load has ended.

I expected the last two options to remove the rest, since slow blocks raise the proof timeout to about 3 s. They gained nothing: honest validators were throttling themselves
in those seconds, so newer transactions were slow too. Neither was kept.

**What remains.** With that policy and the old throttles, every transaction is certified. The slowest takes 1,074 ms in the plain attack, 1,799 with packet loss, 3,940 with paused validators
and 4,142 with delayed ones, where the target is 3 s. I did not trace the paused case, or repeat any on 64 validators.

**Tests.** `cutoff-attack-busy-clients.toml`, and `dropped_transactions_do_not_wait_for_an_exhausted_hedge_budget`, which takes 49 s of virtual time without the fix.

## The canary waited for two proof timeouts

**Symptom.** With the new [close rule](close-rule.md) and [flow controller](flow-control.md), the slowest transaction of `cutoff-attack-busy-clients` took 4,434 ms in seed 1. Seeds 2 to 8 gave 1,745 to 2,078.

**Cause.** I logged the sends and timeouts of each slow transaction. Only two took over 2,632 ms, and both were *canaries*: the one transaction that a client leaves with a validator
for a second proof timeout, to learn whether it is only slow. Slow commits had raised the timeout to 1,815 ms when the liars were excluded. The slowest waited
1,849 ms, then 1,820 ms as the canary, and committed 765 ms after its hedge.

| Option | The slowest in seed 1, ms | Resends in seeds 1 to 4 |
| --- | --- | --- |
| Before | 4,434 | 76,974 |
| An overtaken send times out after 1 s | 3,599 | Not run |
| The same, and a canary waits at most 500 ms | 2,286 | 81,040 |
| A canary does not wait | 2,236 | 83,268 |
| **A canary is resent at the age of 2 s, unless a validator is overloaded** | 2,702 | 76,974 |

The age limit adds no resend, and leaves the slowest transaction and the resends of seeds 2 to 8 unchanged. On a first send it acts only above a proof timeout of about 1 s.
The two faster options also shorten the wait of canaries that would detect congestion.

**What remains.** A dropped transaction still costs one proof timeout and one commit, so it exceeds 3 s if the timeout is above about 2.2 s. I did not trace the commit that raised the timeout in seed 1,
or repeat the paused and delayed attacks at this load.

**Test.** `discarding_entry_costs_one_proof_timeout_after_slow_blocks`.

On 59220605, with 16 validators and 10,000 tx/s, the slowest transaction takes 1,747 ms in the paused attack and 2,719 ms in the delayed one. Their scenario files now bound it at 3 s.
