# Repeated pauses of 650 ms halted a bare quorum

**Found by** an independent model tester on real processes. One of four validators was down, and another ran for 100 ms per 750 ms, always between two closes. Commits paused for up to 14 s.

**Cause.** Each pause reached the silence timeout, and a close that was missed during an outage got no [late vote](bug-late-timers-halt-quorum.md).

**Partial fix.** Such a close gets one from the second time on, until a punctual vote commits. A validator that will lead the requested view also collects its own votes in advance, as it does the others'.
When voting resumes, the node reads its clock at once for a past close, as the simulator does. Without that, real processes still had gaps of 5.2 to 10.5 s in five runs.

**Failed attempts.** Each left a simulated gap of three periods, 2.3 or 2.7 s.

- Any punctual vote reset the count. The running validators, which also lose their quorum in a longer pause, then had no vote until the next close.
- The next leader lacked its own votes, because it had abandoned them before it entered the view.

**Cost.** After two outages with no commit between them, a block can hold a late vote, and so miss the median honest reading.
An independent model tester paused two of four validators for 700 ms in every 800. With a late vote in every order of events, the longest commit gap fell from 2.4 to 1.7 s,
but 24 of 156 blocks were over 50 ms from the lower median of their votes, instead of 2 of 99. Both builds reached 1.4 s.
In one run with three validators paused in turn, the longest gap rose from 1.8 to 2.5 s. The fix stays, because every such time is still an honest reading, and the gaps that it ends were up to 6.8 s.

**Second cause.** The tester's script still had later gaps of 2.3 to 5.2 s. A resumed process has a tick, a clock reading and its peers' messages waiting, and only one order gave a late vote:

| Handled first | What happened |
| --- | --- |
| The tick | It detected an outage, and the close got its late vote when the quorum returned |
| The reading | The close counted as the first late timer since the last outage, which gets no vote. The tick then restarted that count, and dropped any late vote |
| The messages | No outage was detected, and the close counted as such a first late timer too |

**Second fix.** If voting pauses within 100 ms of a missed close's reading, that close is handled again when voting resumes. A close whose reading is 650 ms after the previous close counts as missed in an outage.
A single pause still gets no late vote.

The longest gap in 40 pauses, on real processes on an overloaded host:

| Build | Runs |
| --- | --- |
| Without the second fix | 3.0, 4.4, 4.5, 5.4 and 6.8 s |
| Its first part | 1.5, 1.5 and 1.6 s. Each run had five or six later gaps of two periods |
| Both parts | 1.5, 1.6 and 2.3 s, each the first gap. Each run had one or two later gaps of two periods, 1.5 s |

**Wrong guesses.** Two suspected causes needed no change: that the node does not rearm its close timer, and that validators send their votes in advance to different leaders.

**What remains.** The first gap lasts two periods, or three in one of those runs, where release 0.3.0 needed one: 1.5 s here, and over 2 s if the period exceeds 1 s. The quorum runs for about 100 ms of it.
A late vote after a single pause would let `f` liars move a block's time again. `quorum-paused-for-over-a-second.toml` failed until [windows replaced late votes](close-rule.md).

**Tests.** `quorum-paused-for-silence-timeout.toml`, `quorum-paused-beyond-silence-timeout.toml`, `quorum-paused-without-detected-outage.toml`, and unit tests in `time_voter.rs` and the node's `clock.rs`.
