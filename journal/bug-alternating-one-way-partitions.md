# Alternating one-way partitions let blocks commit (open)

**Found by** reading the promises against the design. `overlapping-one-way-partitions.toml` shows it, as an expected failure of `quorum_required`.

**The same execution has a connected quorum.** The halves are 100 ms apart, and the simulator drops a packet by the time at which it is sent. With times modulo 200 ms:

| Direction | Delivered if sent at | Passes the eastern end of the link at |
| --- | --- | --- |
| West to east | 110 to 200 | 10 to 100 |
| East to west | 10 to 100 | 10 to 100 |

Now take a switch at the eastern end that fails in both directions from 100 to 210, and works from 10 to 100. It drops the same packets and delivers the others at the same times.
There all four validators are connected for 90 ms of every 200. No validator can tell the two networks apart, even with exact clocks, so a protocol commits in both or in neither.

In general, with a one-way delay `d` and an overlap `o < d`, each change of direction leaves up to `d - o` in which a point of the link carries both directions.

**What that does not prove.** A protocol could refuse both, by requiring a period without any loss that is longer than `d` before each commit vote. It would then also stop
on a connected link with frequent bursts of loss. That was not built.

**The other cases.** The scenario was run with round trips of 2, 20, 100 and 200 ms, phases of 30 ms to 2 s and overlaps of 5 to 300 ms: 88 combinations.
Blocks committed in nine. All of those had `o < d` and a phase of at most `3 * d`. That is a measurement, not a proof for `o >= d`.

Every such block has a quorum's signatures, so agreement and durability hold.
