# Packet loss made bids late for 31 s after a restart

**Found by** an independent model tester, with a script on four processes.

**Symptom.** With 6% loss, about 1% of the timely bids that a restarted validator accepted were late.

**Cause.** The log reserved every bid slot 30 s ahead, so that a stalled disk delays no bid, and the next process had to skip them all. Its bids shared regular batches with transfers,
whose earlier chunks are sent once.

**Fix.** Only every second bid slot is reserved that far. The others are reserved like regular slots, so a restarted validator has them after a second.

That was not enough: the script still lost one batch of four bids in 4 of 11 runs, and one bid in 1 of 8 runs without the restart. A trace showed that every bid now took a bid slot, but
that the owner took the lossy links for saturated ones at 73% of the flushes, and so left out the reliable copy. It now keeps that copy for 16 KB/s of bids.

| Other option, rejected by reasoning | Why |
| --- | --- |
| Skip bid slots by the clock | A disk stall and a backward step would make an honest owner sign a slot twice |
| Give the bids regular batches of their own | A bid every 38 ms would take all slots from the transfers |
| Send a regular batch with bids again | It multiplies the transfers' bytes just before a cutoff |

**Cost.** During a disk stall, bids wait up to 20 ms for a slot instead of 10 ms. A saturated link carries up to 32 KB/s more before a cutoff.

**Tests.** `a_restarted_owner_flushes_bids_in_bid_slots` and `a_light_load_of_bids_keeps_its_reliable_copy_on_links_that_seem_saturated`, each seen to fail before its fix.
The property `no_slot_is_signed_twice_across_disk_stalls_and_restarts_with_any_clock` guards the reservation.
