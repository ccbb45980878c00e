# A proxy makes the client sign a read token for any future day

**Found by** an independent model tester, on real processes. A 401 response with a time a year ahead got a token that expired then.

**Cause.** The client took the unsigned header `Dalton-Time-Ms` as its clock offset.

**Fix.** That time counts up to 12 hours after the local clock. Beyond that the client fetches a certified block, and allows 12 hours after its time, so a client whose clock is years behind still reads.
The cluster time of the statuses would not do, because a proxy for all HTTP ports can forge it.

**Test.** `check_false_time`, in `no_interface_shows_an_account_to_another_reader`.

**Cost.** A node whose system clock is over 12 hours ahead of both refuses the client's tokens.
