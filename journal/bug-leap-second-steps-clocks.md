# A leap second on half of the sources stepped corrected clocks

**Found by** an independent model tester, with a script on four processes.

**Symptoms.** Two of four sources stepped back by 1 s, and another validator was stopped 4 s later. Both clocks then stepped by -975 ms, and a
bid that was sent 600 ms late counted. A forward step moved half of the clocks at once, without any fault.

**Causes.**

- The cap of a disciplined source was lifted only by peers with a fresh link. With one of them down, the cap returned and forced a step.
- After a forward jump a validator assumes that its monotonic clock stopped, and claims the later time. Half of the stake made that the median.
  The existing test stepped only backward, with 64 validators that all stayed up.

**Fix** (`dalton-clock/src/clock/source_steps.rs`).

- A move to the cap is deferred while the last source measurements of more than `f` stake contradict it. They are held against the monotonic clock, so
  a repair of the own source ends the contradiction. The clock may only approach its source, and tells its peers of the dispute, for one that restarts.
- Synchronized peers with more than `f` stake that are provably behind a claimed jump refute it.

Keeping the cap removed, as for undisciplined sources, was rejected without a trial: one stale record and `f` liars could then move a clock by any distance.

**Cost.** If the sources of more than `f` stake are wrong when they were last seen, counting liars, a clock approaches a repaired source at 2 ms per second for up to an hour instead of stepping.

**Tests** in `dalton-clock/tests/mesh/faults.rs`, each seen to fail before the fix: `forward_leap_second_on_half_of_the_sources_steps_no_clock`,
`validator_that_stops_after_a_leap_second_causes_no_step` and `restart_and_partition_after_a_leap_second_keep_the_time_while_a_validator_is_down`.
`clocks_follow_a_repair_of_all_sources_while_a_validator_is_down` guards the opposite case.

## Two narrower cases

The fix above left two cases, in which only `f` running stake has a source without the step.

**A forward step while a validator is down ([since fixed](#one-rule-for-both-directions) for a leap second).** Too few synchronized peers remained to refute the jump. I first took this for unfixable, because the probes equal those of a
suspension in which the remaining witness lies. But that needs more than `f` honest stake to stop together, and the kernel reports a suspension in `CLOCK_BOOTTIME`.
So I also discounted a jump if the monotonic clocks of a quorum had kept their offsets, the kernel reported none, and the cap let the clock stay.
That [ignored repairs](bug-repair-taken-for-leap-second.md), and is undone. A tester showed the same case with a step of 550 ms.

**A restart of every stepped validator.** The measurement of the stopped witness was lost. It is now stored with the calibration, and applies only if the source has not moved against the
machine's uptime. Trusting it whenever a quorum's measurements match the stored ones failed on paper: a liar can fake the match after a repair, and the clocks would be 1 s off with accurate sources.

**Cost.** One write of the calibration per minute while a source disagrees.

**Tests.** `restart_of_all_stepped_validators_after_a_leap_second_moves_no_clock` was seen to fail before.
`suspension_of_a_quorum_is_not_taken_for_a_leap_second` and `stored_measurements_do_not_outlast_a_repair_of_the_source` guard the opposite cases.

**Expected to fail** at that time: a forward leap second, `known_issue_forward_step_of_550_ms_steps_clocks_while_a_validator_is_down` and,
for the cost of the first fix, `known_issue_backward_repair_by_a_leap_second_is_slewed_with_one_validator_down_and_one_faulty`.

## What no fix can close

The clocks follow the stepped sources if the other witness has been down for over an hour, or if all stepped *machines* reboot while it is down. Take validators A to D, with A down,
and two executions:

1. The sources of C and D are 1 s off after a step, and B is honest.
2. All sources were 1 s off the other way, and all were repaired: at the moment of that step, or while C and D rebooted. B is Byzantine, and pretends that its source was not.

C and D have the same readings, disks and messages in both. In the second, every honest source is accurate, so the promise of 50 ms makes them follow their sources. They therefore
do so in the first too. The last measurement of A only postpones that choice, which is why it expires.

## The three expected failures

Each is one execution with two possible reference clocks. A is down, all sources agree, and then those of C and D step by `s`. No validator can read the reference, so all act alike whether it equals the old time
(a fault of two sources) or the new one (a repair that the faulty B misses). A signed time cannot be within 50 ms of both if `s` exceeds 100 ms.

So a rule can only choose the earlier time, the later time, or none. The earlier time admits late bids under one of the references, and no time is a halt. The clocks choose the later time in
both directions: they follow a forward step and defer a backward one. A timely bid can then be refused, but no late bid counts. I built the other choices in the mesh:

| Attempt | Passes | Breaks |
| --- | --- | --- |
| Ignore a forward jump of 0.5 to 1.1 s | Both forward cases | After a repair by 1 s the clocks are 984 ms late, and after a suspension 999 ms |
| Sign nothing while the missing validators could refute a forward jump | Neither, although no clock steps | No quorum signs, also after a repair or a suspension |
| Defer only a backward step of up to 1.1 s | The backward repair | One source that steps back by 3 s, confirmed by a liar, makes its clock 2,975 ms late. The two are a majority of the quorum |

`clocks_follow_a_forward_repair_of_up_to_a_leap_second` and `backward_step_that_a_byzantine_validator_confirms_moves_no_clock_with_one_validator_down` guard that choice, and failed under these attempts.

## Signing neither time

The pause that this section describes [was later deleted](bug-repair-halts-bare-quorum.md), with its tests. The argument about steps within 1.1 s still holds.

That argument shows that no *time* is right under both references. It does not show that a wrong time must be signed, and I had overrated the deferral: the anchor follows the stepped majority, so
with two wrong sources the clocks were 110 ms off after a minute anyway. With two repaired sources they were 2,999 ms off.

A validator now signs nothing while its clock is further from its source than a leap second or drift explains, and only unreachable peers complete the proof against that source.
It resumes when a missing validator returns, another source is corrected, or the old measurement expires after an hour.

**Cost.** Commits stop meanwhile if the quorum needs that validator. Without liars, that takes more than `f` stake of sources that step together by over 1.1 s while a validator is down.
Following the sources would stop nothing, but lets one wrong source and a liar admit late bids, as the table above shows.

**For a step within 1.1 s, no rule keeps all promises.** A is down, and B, C and D run the protocol unchanged and are connected. The sources of C and D step back by 1 s.
If the reference is the old time, this is a leap second on half of the sources with one crash: commits must continue, which needs C's timestamps, and no clock may step. If the reference is the new time, B is the faulty one:
10 s later, C must sign within 50 ms of the new time or not at all. C's inputs are the same in both, so it must keep signing, and lose 950 ms within 10 s. Under the first reference that is the step, spread over seconds.
Lowering the threshold to 100 ms confirmed the other choice: five tests of leap seconds failed.

**Tests**, seen to fail before: `ambiguous_backward_repair_pauses_the_clocks_until_another_source_decides_it` and `clocks_keep_their_time_if_the_missing_validator_refutes_an_ambiguous_step`.

**The first rule halted chains in which no source had stepped.** An independent model tester ran four honest processes with constant source errors of -6, -2, 2 and 6 s, and stopped each in turn.
Without the third, commits stopped until it returned, and likewise with errors of 0, 0, 3 and 7 s. Release 0.4.0 kept committing with the first set.
The rule doubted every unreachable witness, but only a movement of the validator's own source suggests that the witness was repaired too. Each link now keeps the offset that its last exchange proved, and a witness that disagreed then still counts.
So a repair that the missing validator saw before it went down pauses nothing, and the clocks keep the time that they were signing.

Calibration version 4 stores those offsets. Without them a restart would have to doubt every stored witness, which halts again, or trust each, which decides an ambiguous step for the old time.
`constant_source_errors_pause_no_clock_while_one_validator_is_down` failed before, and `restart_does_not_decide_an_ambiguous_step` guards the opposite case.

## One rule for both directions

An independent model tester showed the forward case on four processes: with one validator down, a leap second on two sources made a timely bid late.

**The promises conflict for a step of exactly one second.** A is down, and the sources of C and D step by `s`. C receives the same messages in these executions:

1. It is a repair, and B is Byzantine. Every honest source is accurate, so C must sign the new time or none.
2. It is a fault of both sources, and B is honest. The quorum is connected, so C must sign.
3. It is a fault of C's source alone, and D is Byzantine.

So the clocks must follow every `s`, which contradicts "a leap second steps no clock" in the second execution, and "one source's jump is ignored" in the third.
The first and third need more than `f` faulty stake, but the bound of 50 ms does not exclude that.

**Fix** (`may_be_leap_second`). The size decides. A step of 1 s, within the 40 ms by which accurate sources differ, is a leap second in both directions: the validator claims no jump, and stopped peers still refute it.
Every other step is followed. Before, the clocks deferred every backward step of up to 1.1 s and no forward one, so the repairs that liars can delay shrink from a range of 1 s to two of 80 ms, plus the link's round trip.

**Cost.** In the first execution with `s` of +1 s, the clocks now stay 1 s late and approach their sources at 2 ms/s, so a late bid can count. The same holds if all running machines are suspended for 1 s.
Three tests had that size. Two became expected failures with their limits unchanged, and gained passing cases on both sides of it. The third, which has no liar, now steps by 900 ms.
A faulty backward step of under 0.96 s is now followed until the [missing validator returns](bug-backward-step-outlasts-downtime.md).

**Failed attempt.** I applied the rule to steps of every size. That passed the expected failures for a step of 550 ms and for a jump that a liar confirms, and failed ten tests.
After a repair by 3 s in either direction, one liar kept the clocks 2,985 ms off.

**Tests**, seen to fail before: `forward_leap_second_steps_no_clock_while_a_validator_is_down` and `clocks_follow_a_repair_that_is_smaller_or_larger_than_a_leap_second`.

**Expected to fail:** `known_issue_forward_repair_by_a_leap_second_is_slewed_with_one_validator_down_and_one_faulty`, its backward counterpart,
`known_issue_suspension_of_a_quorum_for_1_s_is_taken_for_a_leap_second` and `known_issue_forward_step_of_550_ms_steps_clocks_while_a_validator_is_down`.
