# Late timers halted a connected quorum

**Found by** an independent model tester, with SIGSTOP on real processes. One of four validators was down, and another paused for 40 ms across every close.

**Cause.** Since [the fix of block times](bug-late-readings-date-blocks.md), no validator signed a reading that was 25 ms late, and every close without a quorum was abandoned, without limit.

**Fix.** A validator that has already missed or abandoned a close since its last committed punctual vote signs its [late reading](close-rule.md).
Such a vote counts for any close. A block needs no confirmation if its punctual votes are all for one close.

Liars can sign late readings at will, but that gains them nothing: unless an honest vote is late, all honest votes of the block are punctual for one close, as before.

| Alternative, not built | Why not |
| --- | --- |
| Use the old rule after a second of abandoned closes | With one honest validator away, the liars could start that mode and use its next reading. The wait also outlasts the view timeout |
| A validator announces that it is late | A liar could tell only the leader, whose proposal the others would then refuse. A signed late reading is the same statement, and everyone sees it |
| Always sign late readings | One pause and `f` liars would again move a block's time |

The first version also counted closes that had failed before or during an outage. One of 60 simulated fault schedules then had a block 454 ms from the median reading.

| Longest commit gap of four real processes in 12 s | Before (the tester's runs) | After (one run each, busy host) |
| --- | --- | --- |
| One down, one stopped for 40 ms across each close | 12 s | 0.31 s |
| One down, one runs 18 ms per 100 ms | 3.9 s | 0.46 s |
| One down, two run 30 ms per about 200 ms | 4.3 s | 1.09 s |
| All run 30 ms per about 200 ms | 4.8 s | 1.04 s |
| Half of the stake runs 30 ms per about 300 ms | 2.7 s | 0.86 s |
| One down, one runs 30 ms per about 450 ms | | 1.73 s |

**Cost.** A block with a late honest vote lies in the range of the honest readings, but can be as far from their median as that timer was late, plus the closes that it missed.
No rule that commits can avoid half of that lateness. Let one of four validators be silent, two read at `t`, and one at `t + 200 ms`. If the silent one is Byzantine, the median honest reading is `t`.
If it is honest, late and slow to be heard, and a punctual one is Byzantine, the median is `t + 200 ms`. The messages are the same, so any time is 100 ms from one of the two.

**The honest range forces the whole lateness.** The same messages also occur if the late validator is Byzantine, and the silent one is honest, punctual and slow to be heard. Every honest timestamp is then `t`, so the block's time must be `t`.
The three must commit, because the silent one may have crashed. So the block is 200 ms from the median in the second execution above, and a midpoint would leave the honest range.
Waiting for a later close changes nothing, since the timer is late there too. With 3 punctual, 2 late and 2 silent validators of 7, this is `late-votes-miss-median.toml`, which is expected to fail.

A late vote has no age limit, so liars with one old honest late vote can date a block anywhere between it and the newest honest vote, also before a cutoff.
Release 0.3.0 accepted any quorum of eligible votes, so it allowed the same earliest time. No late bid can count: a batch needs an honest vote that held it at a close
at or before the block's time. This is from reading the rules.

**Tests.** `quorum-paused-at-every-close.toml`, `quorum-paused-at-alternate-closes.toml` and `quorum-paused-with-liars.toml`, whose gaps fall from 5 or 6 s to 0.35 s,
and the unit tests in `time_voter.rs` and `collector/tests.rs`.
