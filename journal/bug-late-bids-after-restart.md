# Packet loss made bids late for 31 s after a restart

**Found by** an independent model tester, with a script on four processes.

**Symptom.** With 6% loss, about 1% of the timely bids that a restarted validator accepted were late.

**Cause.** The log reserved every bid slot 30 s ahead, so that a stalled disk delays no bid, and the next process had to skip them all. Its bids shared regular batches with transfers,
whose earlier chunks are sent once.

**Fix.** Only every second bid slot is reserved that far. The others are reserved like regular slots, so a restarted validator has them after a second.

| Other option, rejected by reasoning | Why |
| --- | --- |
| Skip bid slots by the clock | A disk stall and a backward step would make an honest owner sign a slot twice |
| Give the bids regular batches of their own | A bid every 38 ms would take all slots from the transfers |
| Send a regular batch with bids again | It multiplies the transfers' bytes just before a cutoff |

**Cost.** During a disk stall, bids wait up to 20 ms for a slot instead of 10 ms.

**Tests.** `a_restarted_owner_flushes_bids_in_bid_slots`, seen to fail before the fix. The property `no_slot_is_signed_twice_across_disk_stalls_and_restarts_with_any_clock` guards the reservation.
