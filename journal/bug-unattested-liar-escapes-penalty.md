# A liar that attested nothing escaped the skew penalty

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
| The same, and a validator signs only near an attested source | Chosen |

**Fix.** A quorum of attesters and any quorum of peers share an honest validator, whose source is accurate. Attesters mark their probes, and a marked source counts toward a validator's quorum only
if it is proven within 500 ms of that validator's clock. A false mark gains a liar no more than silence would. So honest signing clocks are within 1.2 s of each other, and under rules version 3
the limit is at most that. The ledger counts consecutive attestations in the streak of a report's own entry, which was always zero, so snapshots keep their encoding.

500 ms is the least round figure above the longest round trip plus the range of accurate sources. At 1 s the limit would exceed 2 s.

**Cost.** One byte per probe. While a quorum attests, a validator with an undisciplined source does not sign if its one-way delays to the attesters exceed about 480 ms. The marks expire
30 s after the last block, so they cannot prolong a longer outage.

**What remains.** Without a quorum of attesters the limit grows as before. The `f` liars and `f + 1` honest validators that attest nothing are then a quorum without an accurate source.
If the latter drift together and are cut off from the others, they must sign, and their timestamps equal those of liars. A penalty for such timestamps would be false.

**Tests.** `validator_that_attests_nothing_is_penalized_for_2_s_of_skew` was an expected failure before. `hidden_drift_ends_the_signing_before_it_reaches_the_bounded_skew_limit` and
`drifted_validators_step_to_the_attested_sources_against_a_majority` were seen to fail with the ledger's part alone.
