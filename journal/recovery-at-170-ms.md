# Recoveries at 170 ms one way

Independent model testers saw recoveries of 2.0 to 2.3 s on processes, counted from the start command. These are the same faults in the simulator, with four honest validators, four seeds each.

| Fault for 5 s | Recovery, ms |
| --- | --- |
| Two validators are cut off | 1,022 to 1,038 |
| Two are killed | 1,363 to 1,532 |
| All are killed | 1,532 to 1,535 |
| The leader stays down, and the others restart or wait for one that does | 1,684 to 1,733 |

The last row is ten one-way delays: four for the session and the clock, one to suspect the leader, and one each for the requests, the `NewView`, the proposal and the two rounds of votes.
So the protocol leaves about 270 ms for a process to start and replay its log, which the simulator does not charge and the guarantee excludes.
An [uncommitted cutoff](bug-hidden-outage-keeps-deadlines.md) added 330 ms more, and is fixed.

With 40% loss on those links, commits paused for 1.9 to 3.4 s during the loss, before the [later copies of votes](bug-no-commits-under-severe-loss.md).
