# Liars that answer probes late raise the commit timeout (open)

**Found by** an independent model reviewer, [from reading](consensus-check.md). `known_issue_late_probe_answers_of_byzantine_voters_raise_the_commit_timeout` now shows it.

**Cause.** The timeout allows three round trips to a quorum of those that voted for the last block, at most 350 ms each. A Byzantine leader can keep `f` honest validators from voting, so that this quorum needs the liars.
If they answer probes late, a local network's timeout rises from 400 to 1,450 ms.

**No local rule avoids that.** Take `f + 1` near honest validators, a near group X of `f` that casts no votes, and a distant group Y of `f` that holds the leader.

| Case | X | Y | The near validators should wait |
| --- | --- | --- | --- |
| 1 | Byzantine | Honest, and 175 ms away | 1,450 ms, or they replace every honest leader |
| 2 | Honest, and gets no proposals | Byzantine, and delays all of its messages by 175 ms | 400 ms |

X can send in case 1 what it would send in case 2, so the near validators receive the same messages at the same times. The shorter timeout was the rule once, and [lost honest leaders](recovery-deadlines.md).

**Effect.** The timeout never exceeds that of the longest supported links, and lasts only until the next commit in which X votes. After an outage the deadlines of a recovery apply, which do not use this round trip.
