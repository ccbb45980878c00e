# Closes were partial for 31 s after a clean restart

- **Found by** an independent model tester, with cutoffs at 111 modulo 300 ms.
- **Showed as** 12 of 12 closes `partial`, although every bid counted.
- **Cause.** A bid is due 590 ms before its cutoff. After a restart or with a stalled log, usable bid slots are 20 ms apart, so the current one could be 609 ms before it. That slot is not the cutoff's, and the bids took a regular one.
- **Fix.** `find_open_slot` takes the next slot if the current one precedes the window of a cutoff whose bids are due. With slots 10 ms apart that never happens.
- **Test.** `a_restarted_owner_flushes_each_due_bid_in_a_bid_slot_of_its_cutoff` fails without the fix. The tester's 12 closes are now `complete`.
