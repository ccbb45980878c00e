# A liar that attested nothing escaped the skew penalty

**Found** by reading the promise to penalize skew against the documented limits.

**Symptom.** One validator that attested no accuracy made the skew limit grow for everyone. After 2.5 hours it could stay 2 s off without a penalty.

**Cause.** Byzantine validators can [hide an honest validator's drift from it](skew-limit.md), so the limit covers all drift since *every* validator last attested.

## Failed attempts

| Attempt | Result |
| --- | --- |
| Change only the ledger, so that `f` stake cannot raise the limit above 1.7 s | An honest validator with 50 ppm of hidden drift was penalized within 12 hours in the mesh |
| Cap the limit at 1.2 s, and sign only within 500 ms of the *sources* whose attestations are in the ledger | Undone. An independent model tester halted commits for 28 to 31 s, with 520 ms of delay or one wrong source, and made all clocks step |

The second applied at any age of the chain, trusted a source across a restart or a step, and kept trusting it for 30 s after a halt. It needed that to protect single votes.

## Fix

The ledger penalizes only a [sustained skew](../docs/time.md#sustained-skew) of over 1.7 s, while a quorum attests. A streak of reports lies in the past, which the attestations cover, so no validator
promises anything about its future. A probe claims accuracy for the *corrected* clock as it is now, and not during a halt. The rules that keep an honest clock near those claims
(`dalton-clock/src/clock/accurate_peers.rs`) apply only after 4 hours of possible drift.

The argument needs one validator set. So a change of the set shortens the streaks, and validators report no skew of a peer or a vote from an earlier epoch.

**Cost.**

- After a stall of 5 s, a validator attests nothing for 60 s, in which the skew limit grows by 13 ms.
- After those 4 hours, an undisciplined validator with one-way delays of about 1.5 s signs only once the chain has halted for 5 s. The same holds if its quorum needs a peer that falsely claims accuracy from that far away.
  With 1.6 s of delay in a bare quorum of processes, the longest commit gap was 8.4 s with these rules and 6.7 s without, in one run each.

**Tests.** `validator_that_attests_nothing_is_penalized_for_2_s_of_skew` was an expected failure. `hidden_drift_ends_the_signing_before_it_is_punishable` was seen to fail with the ledger's part alone.
The other tests in `dalton-clock/tests/mesh/accurate_peers.rs` repeat the tester's cases on a chain that is 5 hours old.

## What no fix can close

Take validators A to D. A's source is undisciplined and has drifted 2 s ahead. A hears only B and D, and all hear A. D is Byzantine, shows A its own time, and accuses it together with B and C.
A cannot tell this from an execution in which its clock is right, C is down, and B's clock is the wrong one. There the chain needs A.

- **No quorum attests.** If B is undisciplined too, it is honest in the second execution, and only drifted. So A must always sign.
- **The skew is brief.** If B claims accuracy, A can wait, but must sign once the chain halts. Those votes reach the others when it resumes.

In each case a liar in A's place can send the same messages at the same times. A penalty for them would also hit the honest A.

**Expected to fail:** `known_issue_liar_escapes_the_skew_penalty_while_no_quorum_attests`.
