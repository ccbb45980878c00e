# A block's time could be seconds from the median honest reading

**Found by** the simulator's `median_accuracy` check, once it [stopped excusing](bug-checker-excused-halts.md) untimely blocks. About a fifth of the chaos seeds failed it, by up to 5 s.

**Cause.** The first vote after a pause, a restart or an outage is eligible for every close that its signer has missed. One quorum could therefore hold readings
that were seconds apart. Its median was an honest reading, but the choice of votes decided which.

**Fix.** A block needs a close at which a quorum has read its clock, within 25 ms. With Byzantine stake `b <= f`, that quorum holds `S - f - b` of the `S - b` honest stake,
which is more than half. So the median honest reading lies in the same 25 ms as the block's time, whoever leads.
Late votes and pinned closes, which were added afterwards, are [exceptions](bug-minority-dates-blocks.md). A close that cannot have such a quorum is
[abandoned](close-rule.md). This is a voting rule: formats and derivation are unchanged. The leader's wait for votes that could lower a late median is gone.

| Alternative | Why not |
| --- | --- |
| The leader asks for fresh votes | A Byzantine leader could skip closes in a timely cluster |
| Only the signed votes in the block count | Liars that claim a vote and withhold it would halt the chain after one honest validator misses one close |
| Refresh the whole backlog | One bad close would discard the later good ones |

**Failed attempts.**

- The first version completed a confirmed close only with the votes of validators that had not claimed it. In `suspension.toml` the liars claim each close and sign
  a false time, and the chain halted for the 60 s that an honest validator was away.
- A validator that could not vote sent its list only on request. In `chaos-seed-170.toml` such a validator receives nothing, and the recovery missed its 2 s.
- A proposal whose close was abandoned afterwards waited for the view timeout, and chaos seed 141 took 2.8 s to recover. It now ends its view at once.
- Reading the design found two more attacks. Liars could list an earlier close for ever, so that the next was neither confirmed nor abandoned. They could also
  make just the next `f` leaders abandon a close. Both have unit tests, but no scenario.

**Cost.**

- After an outage the first new block waits for a close that the whole quorum has voted at: up to one block interval or retry period, and one message delay.
- A close is lost if more than `f` stake reads its clock 25 ms late. The close thread now repeats its reading by itself, so a busy protocol thread does not cause that.
- Each validator broadcasts one list per close while commits pause, of at most 4 KB.
- The liars and one late or unreachable honest validator can have a close abandoned. Its transactions go into the next block.
- The bound is 25 ms plus the error of the corrected clock. That error is at most 45 ms, so 50 ms is not proven if both are near their limits.

**What remains.** A cutoff's block is dated by the cutoff votes, even if only `f + 1` stake cast one. Its time is a true honest reading, and no late bid counts,
but the paused majority reads its clock later. `majority-paused-at-cutoff.toml` is expected to fail. The chaos test excuses only such blocks.

The attempt was to call the close `missed` unless more stake has voted. Each cell is one simulation of seven validators, paused for 0.6 s:

| Stake that a cutoff's block needs | Four honest validators paused | Two honest paused, two liars silent | One honest paused, two liars silent |
| --- | --- | --- | --- |
| `f + 1`, as shipped | The block is 625 ms early | All 3 timely bids count | All count |
| A majority | Passes | All 3 are late, and the next block is 625 ms after the median reading | All count |
| A quorum | Passes | The same | All 3 are late, with the same error |

The first two columns differ only in who is honest. Every validator receives the same messages, so every rule builds the same block in both. If its time is before the cutoff, it is 0.6 s
from the median honest reading in the first. Otherwise the timely bids are lost in the second, with no more faults than `timely_inclusion` tolerates. That guarantee's wording would permit
it, since the result says `missed`, but lost bids are worse. `liars-silent-at-cutoff.toml` guards the choice.

**Regressions.** An independent model tester found three on real processes: [a halt under late timers](bug-late-timers-halt-quorum.md),
[a slow recovery with a long block interval](bug-recovery-waits-for-close.md), and [a late bid after an outage](bug-abandoned-closes-drop-bid.md).

**Changes to the tests.** The checker now weights the median by stake, recognizes a vote that was signed again, and reports
a close that a timely cluster skips. With that checker the old code fails `median_accuracy` in seven of the nine scenarios that were rerun, by up to 1,290 ms.
The first version also excused such cutoff blocks, and kept the `cutoff_attack` leader from using later readings. The reviewer found both less strict, and they are undone.
Two scenarios in which that leader would lose its view run with and without the tactic.

**Tests.** That scenario, `cutoff-attack-paused.toml`, `sealed-backlog-after-restart.toml`, the chaos seeds, and `close_exchange/tests.rs`.
