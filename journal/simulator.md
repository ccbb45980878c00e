# The simulator and its attacks

All timings are from a 32-core host that other work kept at a load average of 70 to 220.

## Attacks as filters around the production validator

A second, Byzantine implementation would drift from the real one, and hooks would ship in the product.
So a behaviour is an interceptor between the driver and an unmodified validator. What that cannot
reach directly, it reaches from the side:

- The lying leader feeds its honest logic exactly one quorum of time votes.
- A report is sealed inside the validator. The liar publishes a false one in an earlier batch, and the
  ledger's rate limit then refuses the true one.
- Shifting a liar's source clock makes no liar, because it corrects itself. The interceptor shifts
  what is sent, and keeps a time vote eligible.

Liars cannot depose an honest leader, so a 30 s run had a lying one a third of the time at best.
Killing honest leaders until a liar leads would be slow and unreliable, and would disturb the run. The
runners search for a chain name whose first views belong to liars: 23,000 hashes for 9 views. It can
still fail, because a validator skips leaders that it cannot reach yet: with 4 validators and a distant
liar, the cluster went straight to view 7. The attack counts in `[expect]` caught that. The
simulator therefore connects the liars first. With real processes, give the liars the lowest indexes.
The same counts caught the preference for well-placed leaders deposing a distant liar, which now claims
the best honest round trip and waits for every vote in only one of six ordinary blocks.

## Can the tests fail?

We broke the system on purpose.

| Mutation | Result |
| --- | --- |
| `f` stake suffices to include a batch | Caught: all 14 backdated bids counted |
| A starting clock trusts a bare quorum | Survived, because honest peers answered before the liars. With the honest links delayed by 75 ms, all five restart scenarios catch it. |
| Votes for a close after the block's time support batches | Survived: a paused validator receives the backdated batch only after its close. The property test in `dalton-consensus` is the only test aimed at this rule. |

Our first version of that delay was 150 ms in one direction. It put the restarted clock 75 ms off,
which no protocol can avoid once the source is useless, so we made it symmetric.

## Failures, and what they were

No case broke a guarantee. One showed a cost in consensus: during an hour without commits, validators
keep sealing clock reports, and every close scanned all of those expired batches. That was 89 % of the
CPU with 64 validators. The scan now starts at the newest batch. The batches still stay in memory
until a commit, about 45 MB per validator, which the limit per owner bounds.

Three failures were in the checker:

- It counted a paused validator's late stamp in the leader's influence (128 ms), although with 20
  liars no choice of votes could reach it. A timely block now leaves out validators that the scenario paused.
- It counted a cutoff's close as kept when the block was dated after the cutoff.
- After 2 minutes without commits but with time votes, commits resumed in 0.57 s, but the first *new*
  close committed after 2.5 s, behind 256 retained ones. The guarantee is that commits resume, so the
  checker now ends such a recovery at the first commit, and the scenarios bound the drain. A backlog
  drains at 32 blocks per commit round: 0.72 s after 10 s, and 2.8 s for a full one with 64
  validators. A deeper pipeline would shorten that and cost memory at full load; we did not try it.

Two bounds that we had guessed were wrong. The close spread of small clusters is 15.06 ms (see
`time-rule.md`). At ±500 ppm the clock spread is 12 ms, and the hard intervals assume far less drift,
so `drift-accelerated.toml` uses ±250 ppm (6.0 ms).

## Speed

These figures are from when the simulator delivered whole messages. `packet-simulation.md` has the later ones.

`drift.toml` delivers about 80,000 messages per virtual second. In the first profile a quarter of the
CPU was idle threads spinning, 7 % was copying messages and 4 % the heap, and one thread moved every
message between shards.

| Change | Virtual time | Wall | User | System |
| --- | --- | --- | --- | --- |
| Start | 134 s | 16.3 s | 33.6 s | 9.9 s |
| One thread per shard, shared messages, a bucketed queue, transfer on the receiving thread (measured only together) | 134 s | 12.2 s | 31.2 s | 4.0 s |
| The same, two runs | 74 s | 4.4, 5.3 s | 12.9, 13.8 s | 1.4, 1.3 s |
| Each shard stays on its thread, alternating with those | 74 s | 3.8, 6.9 s | 11.7, 12.1 s | 0.8, 1.5 s |

The last change saves a tenth of the CPU, but waits longer when a thread is preempted. An hour took
4 min 10 s before it. What remains is flat, about 2 µs per message with no function over 8 %, and the
hottest instructions are loads of per-peer state. Votes arrive in
bursts by region, so six shards keep only three cores busy.
