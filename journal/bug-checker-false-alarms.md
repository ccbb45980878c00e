# The checker reported two false violations

**Found by** a sweep of [5,000 chaos seeds](chaos-tail.md#fourteen-of-5000-seeds-from-640000000), in seeds 640000811 and 640002573. No validator was at fault.

## A stake change removed the allowance for slow disks

**Cause.** The limit of `recovery` grows by what slow disks cost the fastest quorum of the wait's start. The checker looked for that quorum with the latest stakes.
After a member lost its stake there was none, so the allowance was 0, and the limit seemed to have passed already.

**Fix.** It uses each set of stakes from the limit's start until the members were last updated, and takes the largest allowance. Blocks must commit under each of them.
A stake change after the deadline now has no effect. Before, it could excuse a late recovery afterwards.

**Not chosen.** Only the stakes of the start: once the limit restarts for a later member, the members may be a quorum only with the new stakes.

**Tests.** `stake_change_that_needs_a_later_member_keeps_the_allowance_for_slow_disks` and `slow_disk_extends_the_limit_only_if_a_quorum_needs_it_before_the_deadline` check each limit to the millisecond. The seed is a test too.

## Votes for an auction that never existed counted as a close

**Cause.** Validators cast cutoff votes for a creation that they have executed but not committed. If that block is discarded and the creation then fails, the close does not exist.
The checker still reported that the next block skipped it.

**Fix.** Skipped closes are judged at the end of the run. One is ignored only if the scenario planned its cutoff, the stored chain has no auction with it, and it is no regular close. The block's next close is then judged instead.

**Not chosen.** Ignoring every cutoff vote without a time vote. That would hide a skipped close of a creation that commits late.

**Tests.** `skipped_cutoff_close_violates_bounded_influence_unless_the_chain_never_scheduled_it`, `skipped_close_of_an_extension_violates_bounded_influence_beside_a_refused_creation`,
`votes_for_an_uncreated_cutoff_hide_no_skipped_close_after_it`, and the seed.

**Cost.** The checker keeps a record for each block that passes a close with honest votes.
