# A leader that could send but not receive stopped commits for over 2 s

**Found by** chaos seed 170, and shown on real processes by an independent model tester.

**Symptom.** With the leader's inbound packets dropped at a cutoff, the others committed nothing for 2.1 to 2.7 s.

**Cause.** Its keepalives still arrived, so it was not silent until its sessions ended after 1.5 s. Its status said after 650 ms that it heard nobody, but no follower read that.

**Fix.** A leader broadcasts its status when it loses or regains a quorum. Followers replace a leader that reports no quorum, if another can commit.
Statuses from before a reconnection would depose a good leader, so the rule waits 300 ms and one round trip after one. A first version waited 1 s, which made seed 170 slower than before.

**Cost.** A leader that hears no quorum for 650 ms loses its view, even if its links return at once.

**Tests.** `send-only-leader.toml` (a gap of 2,186 ms, now 1,237 ms) and `a_leader_that_receives_nothing_is_replaced_without_a_timeout`. The tester's script shows 1,199 ms.
`chaos-seed-170.toml` holds seed 170. With this fix alone it still took 2.1 s: bursts of loss probably dropped both copies of two messages on a 325 ms link.
It passes since a change to the transport moved its packets, so such bursts can still cause a miss.
