# Repeated pauses of 650 ms halted a bare quorum

**Found by** an independent model tester on real processes. One of four validators was down, and another ran for 100 ms per 750 ms, always between two closes. Commits paused for up to 14 s.

**Cause.** Each pause reached the silence timeout, and a close that was missed during an outage got no [late vote](bug-late-timers-halt-quorum.md).

**Partial fix.** Such a close gets one from the second time on, until a punctual vote commits. A validator that will lead the requested view also collects its own votes in advance, as it does the others'.
When voting resumes, the node reads its clock at once for a past close, as the simulator does. Without that, real processes still had gaps of 5.2 to 10.5 s in five runs.

**Failed attempts.** Each left a simulated gap of three periods, 2.3 or 2.7 s.

- Any punctual vote reset the count. The running validators, which also lose their quorum in a longer pause, then had no vote until the next close.
- The next leader lacked its own votes, because it had abandoned them before it entered the view.

**Cost.** After two outages with no commit between them, a block can hold a late vote, and so miss the median honest reading.

**What remains.** The tester's script still fails: three runs on a busy host had gaps of 2.3, 3.8 and 5.2 s. The simulator does not reproduce those, so no test shows them.
Two possible causes are unconfirmed. The node does not rearm its close timer if it loses and regains the quorum between two updates of it. And validators that request
different views send their votes in advance to different leaders.

In the simulator the first gap lasts two periods, where release 0.3.0 needed one: 1.5 s here, and over 2 s if the period exceeds 1 s. The quorum runs for about 100 ms of it.
A late vote after a single pause would let `f` liars move a block's time again. `quorum-paused-for-over-a-second.toml` is expected to fail.

**Tests.** `quorum-paused-for-silence-timeout.toml`, `quorum-paused-beyond-silence-timeout.toml`, and unit tests in `time_voter.rs` and the node's `clock.rs`.
