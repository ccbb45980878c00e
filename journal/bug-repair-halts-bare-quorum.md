# With one validator down, a repair of two sources stopped commits

**Found by** an independent model tester, with two scripts on four honest processes.

**Symptoms.** After a forward step of two sources, their clocks followed and the third did not, for good. After a backward step of over 1.1 s, both validators signed nothing for an hour.

**Causes.** A running clock stepped only for a majority of the *total* stake, which neither side of a split has. The pause was [a deliberate rule](bug-leap-second-steps-clocks.md#signing-neither-time).

**Fix.** The pause is deleted: an unreachable peer that agreed with a source at their last exchange holds its clock back by at most 1.1 s.
If no quorum of clocks agrees for 1 s, each clock steps to the reachable median, within the reachable sources after trimming `f` stake. Every honest cap allows that time.

Stepping to the median alone left 12 of 1,500 seeds split. In most, some validators kept the old time on their measurements of stopped peers, and others had no such measurement and were capped.

**Cost: a faulty step is now followed too.** A is down, and the sources of C and D step back by 3 s. C receives the same messages in these executions:

1. It is a repair, and B is Byzantine. All honest sources are accurate, so C must sign the new time or none.
2. It is a repair that the honest B misses. The quorum is connected, so C must sign.
3. It is a fault of both sources, or of C's alone and D is Byzantine. An honest source is 3 s off, so the bound of 50 ms does not apply.

Only the new time keeps both promises, and in the third execution it is 3 s late.

**Tests** in `dalton-clock/tests/mesh`: `bare_quorum_agrees_on_the_time_of_two_repaired_sources_also_after_a_restart`, `clocks_follow_a_backward_repair_with_one_validator_down_and_one_faulty`,
`halves_that_aligned_to_different_times_agree_again` and the seeded `connected_clocks_agree_10_s_after_any_source_history`. They replace two tests that required the pause.

**Expected to fail**, with their limits unchanged, because they are the third execution: `known_issue_backward_step_of_two_sources_moves_clocks_while_a_validator_is_down` and
`known_issue_backward_step_that_a_byzantine_validator_confirms_moves_clocks_with_one_validator_down`.

The first of them also checked the recovery after the validator's return, and the mark hid [a regression](bug-backward-step-outlasts-downtime.md).

The split rule had [two flaws of its own](bug-split-rule-misses-clocks.md), and a [leap second](bug-leap-second-steps-clocks.md#one-rule-for-both-directions) is no longer followed.
