# A liar that attests nothing escaped the skew penalty

**Found** by reading the promise to penalize skew against the documented limits.

**Symptom.** One validator that attested no accuracy made the skew limit grow for everyone. After 2.5 hours it could be 2 s off without a penalty.

**Cause.** Byzantine validators can [hide an honest validator's drift from it](skew-limit.md), so the limit covered all drift since *every* validator last attested.

**Options.** The first three failed on paper.

| Option | Fails because |
| --- | --- |
| Half the growth against a witness that attests | The escape only moves to 5 hours |
| Convict on a quorum of witnesses, and let a validator step toward more than `f` stake of them | The witnesses can reach it in turns, so that it never sees that many |
| Commit a warning, on which an honest validator stops signing, and convict one that continues | A liar ends the warning by pausing for one report, as an honest validator would |
| Bound the limit while a quorum attests, with no change to the clock | Built: an honest validator with hidden drift of 50 ppm was penalized within 9 hours |
| The same, and a validator signs only near an attested source | Built, and undone: see below |
| Penalize only a sustained skew, and sign only near corrected clocks that claim accuracy | Built, and undone: see below |

**Signing near an attested source.** A quorum of attesters and any quorum of peers share an honest validator, whose source is accurate. Attesters mark their probes, and a marked source counts toward a validator's quorum only
if it is proven within 500 ms of that validator's clock. A false mark gains a liar no more than silence would. So honest signing clocks are within 1.2 s of each other, and under rules version 3
the limit is at most that. The ledger counts consecutive attestations in the streak of a report's own entry, which was always zero, so snapshots keep their encoding.

500 ms is the least round figure above the longest round trip plus the range of accurate sources. At 1 s the limit would exceed 2 s.

It penalized the liar, but an independent model tester broke it on four processes, of which three attested:

| Trigger | Effect | Test, seen to fail with the attempt |
| --- | --- | --- |
| One attester stops, and the fourth validator has 520 ms of outbound delay | No commit for 31 s | `undisciplined_validator_signs_with_520_ms_of_outbound_delay` |
| One attester stops, and another's source steps by 550 ms, or by 1 s during a restart | No commit for 28 to 29 s | `one_wrong_source_in_a_bare_quorum_pauses_no_clock` |
| Two attesters restart across a leap second | All clocks step | `restart_of_half_of_the_validators_across_a_step_moves_no_other_clock` |

Stricter marks might close the last two. The first is inherent: a validator that cannot prove its distance from an attested source must stop signing, or risk a false penalty.
A halt is worse than a missed penalty, which gives a liar no influence on block time. So the attempt is undone.

**Penalizing a sustained skew.** While a quorum attested, the ledger penalized a skew of over 1.7 s that lasted about a minute. Probes claimed accuracy until 5 s after the last block.
After 4 hours of possible drift, a validator signed only within 1.5 s of more than `f` stake of claimants, or with a quorum that left out the distant ones.

It penalized the liar, but an independent model tester halted commits on a chain that was 5 hours old, with one of four validators down. Without the rule, each case had 333 commits in 50 s.

| Trigger | Commits in 50 s | Gaps |
| --- | --- | --- |
| An accurate, undisciplined validator has 1,550 ms of outbound delay | About 120 | 3.7 s, every 8 s |
| One source is 3 s slow and claims accuracy, and two are accurate and undisciplined | 37 to 45 | 5.1 and 3.1 s in turn |

The validator paused until the claims lapsed, and the next block renewed them. Each stall of 5 s also ended all attestations for 60 s, so one stall per minute kept the skew limit growing.

A repair paused a validator only while its ledger showed a quorum of attesters. In the mesh, that cut the first trigger's halts from 100 s to 5.3 s of 120 s. The remainder comes from the attestation of a stopped validator,
which counts until it expires. The code without the rule does not halt, so the rule is undone. `outbound_delay_of_1550_ms_halts_no_commit` was seen to fail with the rule and with the repair.

**What no fix can close.** Without a quorum of attesters the limit must grow. The `f` liars and `f + 1` honest validators that attest nothing are then a quorum without an accurate source.
If the latter drift together and are cut off from the others, they must sign, and their timestamps equal those of liars. A penalty for such timestamps would be false.
This does not cover the symptom, in which a quorum attests.

## Fix: accuse first, and let the honest validator correct itself

Both undone attempts made a validator *prove its distance* from an accurate clock, which a slow link prevents. The ledger already holds that proof, and liars cannot hide it from a validator that follows the chain.

- While a quorum attests, a majority that proves over 1 s of skew, with more than `f` attesting stake, is an *accusation*. After 55 s it is a penalty, whatever the accused reports.
- An accused validator steps by the proven amount, also out of its cap, because one of those witnesses is honest and accurate.
- 30 s after its last block without an accusation, it signs only if a quorum says that it attests nothing. Two quorums share an honest validator, so the accusation has then lapsed.

The last rule cannot prolong a stall: the peers' claims end 27 s after the last block. It does not apply in the 71 minutes after the drift start, or to a clock whose error bound is under about 950 ms.

I first wanted to convict only validators that keep reporting, which needs no rule for signing. That only moves the escape from attesting nothing to reporting nothing.

| Removed part | Test that then fails |
| --- | --- |
| The accusation | `liar_that_attests_nothing_is_penalized_after_5_hours` |
| The step | `accused_validator_corrects_its_hidden_drift_and_keeps_signing`, over 13 hours |
| The end of signing | `accusation_that_a_validator_cannot_see_or_correct_convicts_nobody` |
| Claims that end before 30 s | `stall_of_any_length_stops_no_signing` |

The tests that broke the earlier attempts pass unchanged. In the simulator, four validators with one undisciplined source ran for 77 minutes, and then had a restart, a disk replacement and a joint crash, each with another validator down.
The longest recovery was 944 ms, against 947 ms with release 0.4.0.

**What remained.** A liar ended an accusation by showing no skew for one report in every 55 s. Convicting on repeated accusations would also convict an honest validator whose accusers
disagree on the direction, since it can only pause. That is no proof that no rule exists. A lag of over 32.7 s saturates a report, and supports no accusation.

**Counting only accusations that prove a direction** looks safe, because the honest validator then steps, and drift needs hours to add another second. I read the clock's code for it and built nothing.
Drift is not the only way to a second accusation:

- The step is not guaranteed. The clock sees only the latest committed state, and steps only while it tracks a quorum. A validator that catches up past the end of an accusation never sees it, and signs again with the same skew.
- The step is not durable. A restart or a jump of the source clears `has_left_cap`, and the cap draws the clock back to its source. Each restart could then count.

The ledger could keep the last proof, but a late step on it is wrong if the source was repaired meanwhile, or if an earlier process has stepped already. A safe count therefore needs a durable correction that survives a disk
replacement, or a rule that an accused validator signs nothing until its source is disciplined. The latter costs a bare quorum its commits, for which both earlier attempts were undone.

## Fix: accumulate the accused time

The safety of the first rule never rested on the step, only on the end of signing. That rule can cover a total too. The ledger sums the accused time, forgives 1% of the time between accusations, and reports
the excess over 120 s as an accusation that began so much earlier. The clock's code is unchanged: it stops signing at a total of 150 s, proofs outlast that by 25 s plus its lag, and the ledger convicts at 208 s.

| Option | Judgement |
| --- | --- |
| Remember an accusation for an hour, and exempt a process that has stepped | Not built. Liars can draw the clock back toward its source, so the exemption convicts an honest validator |
| Accumulate from the first second | Not built. One slow correction would stop a healthy validator's signing for many minutes |
| Accumulate beyond 120 s | Chosen. Only a validator that was provably over 1 s off for 2 minutes signs less than before |

A bare quorum keeps its commits for the same reason as before: without a quorum of attesters the totals are cleared. A total needs no streak of three reports, or hiding every third would escape.
A liar can still show skew within the grown limit for under 1% of the time, as an honest validator with hidden drift does.
