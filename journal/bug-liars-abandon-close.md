# Liars and one late validator move transfers to the next block

**Found** as a limit of the rule for [closes without a quorum](close-rule.md). It is open.

**Cause.** If one honest validator misses a close, its quorum needs a Byzantine vote. If the `f` liars list none, the close is abandoned, and its transactions get the
next block's time. A cutoff's close still gets its block from the cutoff certificate.

**Why the rule stays.** Take `3f + 1` equal stakes, of which `2f` list a close and `f + 1` say that they missed it. Two executions have the same messages:

1. The `2f` are honest. Of the others, `f` lie.
2. The `f + 1` are honest, and were paused. Of the `2f`, `f` lie.

Keeping the transfers' time in the first needs a block at that close. In the second, most honest validators have no reading at that close, and the same block
is earlier than the median honest reading by up to the pause. So a rule for the first would bring back [blocks far from the median](bug-late-readings-date-blocks.md). No code was tried.

**Asking the voters does not help.** A third execution has `f` honest voters, `f + 1` honest validators that missed the close, and `f` silent liars. Only `f` stake lists anything, so no block for that close can show that
an honest validator held its batches, and the chain must pass it. In the first execution, delay the messages of `f` honest voters, and let the liars claim a miss. The others are a quorum, and receive what they do in the third.
So they pass the close too. Only a wait for more than a quorum at *every* close would help without that delay, as the reports at a cutoff do, which adds up to a round trip and 250 ms to each block that a liar chooses.

No promise covers the case: `bounded_influence` assumes a timely cluster, the block's time is still an honest reading, and no bid is affected.

**Test.** `known_issue_f_liars_and_one_late_validator_skip_a_close` shows that their skips make the next close's block valid. It tests the block rule, and no cluster.
