# TLS handshakes delayed Python's new bids after an outage

An independent model tester found this. With 30 bids pending while all validators were down, a new bid just after their return was dated 0.3 to 1.8 s after the call.

**Cause.** Each returning validator got a copy of every pending bid at once, and each copy needed its own connection. About 120 handshakes occupied the event loop.

**Rejected.** Pacing the copies or the handshakes would delay the pending bids, which have cutoffs too.

**Fix.** Bids that are resent to one validator in the same iteration of the event loop share a request of up to 32 kB. First sends are unchanged. The script's slowest bid went from 1,322 ms to 137 and 157 ms, which is the next block.

**Cost.** A merged request is answered when all its bids have outcomes, so one certificate can wait for another. Inclusion does not.

**Test.** `test_pending_bids_share_a_request_after_an_outage`, which failed before the fix.
