# Restarted validators with stalled disks refuse timely bids (open)

**Found by** [seed 640004423](chaos-tail.md#fourteen-of-5000-seeds-from-640000000) of `chaos.toml`. All validators restart 8 s before a cutoff, and their log syncs then take 1.9 s. They refuse three timely bids.
No accepted bid is late.

**Cause.** An owner signs only [slots](../docs/protocol.md#batch-slots) that its log has reserved, and its next process skips them all. Every second bid slot is reserved 30 s ahead, for a stalled disk.
A restarted process has lost those for 31 s, so a stall leaves it none.

**No scheme covers every case.** A process cannot know which reserved slots its predecessor has signed, because the clock may have stepped back. So each process that can outlast a stall uses up some of a cutoff's 60 bid slots,
and enough restarts leave none.

**Attempt.** In those 31 s, a process also reserved the bid slots at 10 modulo 40 ahead. The lowest bit of the logged time told the next process to skip them too.
Four simulated validators were killed 8 s before a cutoff, and in two rows again 3 s later:

| Restarts | Syncs of 1.9 s | As shipped | With the attempt |
| --- | --- | --- | --- |
| One | Yes | 28 timely bids refused | None refused. Seed 640004423 passes too |
| Two | Yes | 28 refused | 28 refused |
| Two | No | Safe lead of 80, 100 and 90 ms in three seeds | 100 ms in each |

It was not kept. After two restarts within 31 s, an owner has bid slots only every 40 ms, with no disk fault, and half of the logs of 0.5.0 would have the same effect at the upgrade.
A field of its own needs a new log record. Neither form has run through the other scenarios, and a mistake here gets an honest validator penalized.

**Rejected on paper.** Skipping the inherited slots by the clock, as after a lost log, lets a backward step cause two batches in one slot. A longer reservation of all slots [has failed before](batch-slots.md#not-reusing-a-slot-after-a-restart).

**Test.** `known_issue_restarted_validators_with_stalled_disks_refuse_timely_bids`.
