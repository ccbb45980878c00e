# A distant single holder of a cutoff's batches pauses commits (open)

**Found by** chaos seed 730004553 (`fair_capacity`), in the simulator.

**Symptom.** Under an honest leader, with 0.9% packet loss and no other fault, nothing committed for 2.7 s after a cutoff.

**Cause.** The Byzantine validators sent about 480 batches to one honest validator, listed them in their cutoff votes, served none, and withheld their consensus votes.
No leader can leave those batches out, and the quorum needed every honest validator.

| After the cutoff | Event |
| --- | --- |
| 1.03 s | The leader starts to fetch. Five of the six listers are silent |
| 1.75 s | It holds the batches and proposes |
| 1.98 s | Followers time out. The most distant honest one prepares 0.08 s later |
| 2.39 s | The next leader proposes the same height. Followers request its batch ids in full, which costs a round trip |
| 3.09 s | The block commits |

We found no lost message or outdated state. No fix was attempted: a longer timeout would save the view change but still miss 2 s,
and would lengthen [recoveries under Byzantine leaders](bug-successive-byzantine-leaders.md).

**Test.** `single-holder-distant-cutoff.toml` is expected to fail, with 2.3 s. Its other seeds from 1 to 10 pause for 0.5 to 1.7 s.

## With 50 ms blocks

With the [groups of ids](protocol-thread-in-a-peak.md) that were later reverted, `single-holder-distant-cutoff` paused for 2,304 ms with 50 ms blocks, where 0.6.0 takes 1,267, and the view timed out.
Twenty other seeds passed on both builds, so the comparison took seeds 1 to 160:

| Build | Seeds over 2 s, with their gaps in ms |
| --- | --- |
| 0.6.0 | 43 (2,930), 139 (4,073) |
| c7c31371 | 2 (2,304), 42 (4,167), 46 (2,163), 124 (2,582), 139 (4,081) |

So the bug is older. Five against two in 160 does not show that it became more frequent, and does not rule that out.
