# One policy for choosing validators and resending

## Problem

There were three policies: the Rust client's, Python's, and a simpler one in the simulator. Each timed out one transaction at a time, after 1 to 4 s, and
then took the next endpoint. Two adjacent validators that discarded gave a p99 of 14 s. A bid from Python or the command line waited 330 to 1,100 ms for lookups.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| What times out | Each transaction: every later one waits a full timeout too | The validator. Its oldest send decides for all |
| Omission or stall | A shorter timeout alone, which resends everything during a view change | A resend needs another validator's claim that a later block has committed |
| Noticing a frozen validator | An acknowledgement per transaction: one more frame each | One per 50 ms, and a status query before concluding |
| Where to go after a failure | The next endpoint: 11 faulty neighbours cost 11 timeouts | At random within the region, which finds all in one round |
| Returning to a validator | With the whole load | With one transaction on trial |
| A prepared bid | A signed transaction lives for 120 s. A bare operation could be replaced unnoticed, since its sender cannot read it | A transaction signed with expiry 0, and signed again when it is sent |

These rejections are by reasoning. I measured the policy as a whole, and only the changes under "What went wrong" one at a time.

## Results

Simulated, 64 validators, 40,000 tx/s, shared verification, one seed, runs of 5 to 22 s. Both columns use the earlier TCP model, so that nearly only the client differs.
"Before" is the simulator's own former policy, not the former real client. Times are in milliseconds.

| Case | Before | After |
| --- | --- | --- |
| No fault: p50, p99 | 420, 546 | 420, 546, with no resend |
| 21 validators start to discard: p99, worst second's p99, slowest | 8,446, 8,452, 8,509 | 933, 1,521, 2,492 |
| A region can only receive: the same | 3,843, 3,933, 3,946 | 885, 2,167, 2,612 |
| All clients at one validator: p99, slowest | 492, 617 | 446, 449 |
| The leader freezes, with a commit gap of 1,023: slowest | 2,789 | 1,460 |
| p99 of new requests 5 s after an outage of 10 s | 1,804 | 563 |

On QUIC with the final policy, the discarding case gives 955, 1,593 and 3,644: the hedge budget allows fewer second copies.
`cargo bench -p dalton-client`, alternately: 6.2, 7.0 and 7.2 µs per transaction before, and 8.0, 7.8 and 7.2 after.

## What went wrong

- **A false stall.** A stall first restarted every timeout. A discarding neighbour that claimed one always answered before the distant honest witness,
  and held back the resends for 5 s in a unit test. The grace after a stall is now no longer than the stall.
- **Stated round trips were ignored.** They stopped the measurement but never reached the ranking. The simulator sets them itself, so it showed nothing. A prepared
  bid from Singapore took 188 ms to the wire, and 26 ms after the fix. On separate machines, clients spread over all 64 validators, and six entries had a p99 of 916 ms.
- **A leader that is cut off still answers its clients.** Resending what a validator accepted before it refuses as unavailable lowered the slowest request of
  `leader-failure.toml` from 1,636 to 1,118 ms, and that of the receive-only region from 1,753 to 1,453 ms (p99 749). Other changes landed between these runs.
- **Too generous a budget.** With two resends per outcome for every purpose, CPU-bound machines at 120,000 tx/s got 2.2 million resends for 1.8 million transactions.
  Hedges now earn 0.05, and one transaction stays behind to reveal a validator that is only slow. With 0.3, 1 and 3 s of queueing everywhere, the unit test has 1,196, 1,198 and 2,610
  resends for 30,000 transactions. The cost is in real overload: the p99 of `bid-overload-after-restart.toml` rose from 2.9 to 7.7 s.
- **Spreading sustained itself.** One refusal spread a client's load for 1 to 30 s. The entry's bucket follows committed use, so it shrank, and refused again on the client's return.
  A share that halves and grows back replaced that. Avoiding an overloaded validator for 200 ms then pushed 8% of the load out of a region that was 75% used; with 50 ms it is under 5%.
- **Not the cause.** `overload-network.toml` committed a peak of 4,250 tx/s in the simulator, and 3,130 with proof timeouts disabled.

On a host with a load average of 60 to 150, five of nine fault-free runs of 7 processes had resends, for 1 to 9% of the transactions. The two that I logged began with
refusals or timeouts in the first 4 s. These runs preceded the hedge budget.
