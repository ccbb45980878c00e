# Bids and backlogs under a shortage of CPU time

## Problem

On [64 machines](throughput-on-machines.md) the peak lost bids, and commits lagged by seconds. The guess was that bids waited for low-priority threads, behind a verification backlog.

The logs of a run with synchronized clocks do not support that. In a third of the messages that start a limit, the majority's work delay was at most 101 ms. The seconds were in the proposal stage, probably in fetches of lost batches.
No queue shows those, so most owners kept sending. Two validators that limited themselves sent 30 MB/s, while the leader sent 95 MB/s and dropped packets before any bid. Clients had probably moved there.
The earlier "130 ms until acceptance" compared clocks that were up to 130 ms apart.

From the code, a timely bid is refused if the overdraft is full, the paths to over `f` stake seem too slow, no slot is durable, the validator is unavailable, or 8 MiB of bids await verification.
The logs do not name the cause, so those runs' refusals are **not attributed**.

## Threads and the backlog's estimate

Release builds on six vCPUs without IFMA, on a host whose other work changed the goodput by up to a third. Builds alternated. Times are in milliseconds.
The second row also has the changes to the load generator and the recorder.

`cutoff-peak.toml` with five validators on three vCPUs, 30,000 tx/s and 4,560 bids:

| Build | Goodput, 1,000 tx/s | Missed bids | Bids' p99 | Their acceptance, p99 | Slowest refusal |
| --- | --- | --- | --- | --- | --- |
| Before | 14.9; 19.4; 18.6 | 12; 0; 0 | 858; 652; 713 | Not recorded | 576; 165; 248 |
| A thread for bids, at normal priority | 15.3; 18.1; 11.7 | 0; 0; 0 | 1,052; 758; 773 | 49; 41; 50 | 194; 141; 179 |
| Also the backlog estimated from its size | 17.9; 15.7; 19.0 | 0; 0; 0 | 693; 741; 773 | 31; 42; 26 | 180; 219; 163 |

`overload-fivefold.toml` with four validators on two vCPUs and 75,000 tx/s. No bid missed, and no run of either table changed the view.

| Build | Goodput, 1,000 tx/s | Worst second's p99 | Safe lead | Slowest refusal |
| --- | --- | --- | --- | --- |
| Before | 14.5; 19.2; 15.8 | 1,368; 978; 1,110 | 250; 250; 100 | 502; 408; 482 |
| The thread for bids | 17.1; 18.4; 16.1 | 1,025; 959; 1,130 | 100; 100; 100 | 492; 457; 437 |
| Also the estimate | 16.2; 17.0; 15.6 | 1,001; 944; 1,118 | 100; 100; 100 | 368; 428; 491 |
| That build at 18,000 tx/s | 16.2; 13.8 | 683; 946 | 100; 100 | 67; 107 |

- The thread shortens the safe lead. It also replaces the shares of one thread, and their exception before a cutoff.
- In one trace each, the estimate started the limit 100 ms earlier, at a backlog of 0.9 MB instead of 1.6. Its gain in latency is within the noise.
- Goodput at 4.5 times the capacity matches that at the capacity, also before these changes. The earlier [66 to 85%](peak-on-processes.md#overload) had eight validators on two vCPUs, and was not repeated.

Other priorities were not kept. Each ran once per scenario, so the host may explain part of the loss.

| Nice values of `admission` and `verification` | Goodput at the peak; in the overload | Slowest refusal in the overload |
| --- | --- | --- |
| 5 and 5, as committed | 17.9; 16.2 | 368 |
| 0 and 5 | 10.4; 13.3 | 389 |
| 0 and 10 | 12.7; 10.8 | 250 |
| 5 and 10 | 10.8; 12.9 | 469 |

## A limit on uncommitted transfers

Without commits, an owner admitted 5.5 s of its refill. It now admits two buckets, which is 1 s. That is 7 s of the reference load, or 1.4 s of the peak.
So a slow leader can now limit admission, which [the control law](overload-control.md) avoids, but only by that much lag. A network whose commits take over 1 s carries less than the burst capacity.

Simulated, with `tests/scenarios/cutoff-peak*.toml` and seeds 1 to 3. The loss lasts 2.5 s, and ends 1.2 s before the cutoff.

| Fault | Missed bids before | After | p99 before, s | After |
| --- | --- | --- | --- | --- |
| 30% loss | 97; 10; 26 | 30; 3; 16 | 7.2; 7.7; 6.8 | 7.2; 7.1; 7.3 |
| 45% loss | 50; 0; 19 | 21; **17**; 0 | 8.1; 6.8; 7.0 | **9.0; 7.5; 7.5** |
| A frozen leader | 0 | 0 | 2.0; 1.9; 2.2 | 2.0; 1.9; 2.3 |

## Changes with no measurement of their own

- A client's bids overtake its unsent transfers, and its socket holds 32 KiB of unsent data.
- Up to 16 MiB of unsent proofs no longer pause the reading of a connection.
- The pool indexes its verifications. Searching for them took 12% of one machine's protocol thread.
- The load generator has at most one sender per core, because each draws the whole workload. Bids left 1 to 3 ms late at p99 in the last build's peaks.
- The recorder buffers batch arrivals, each of which was a write on the protocol thread.

## Open

- Refusals take up to 500 ms, against a target of 100. A transfer can still be refused after it has waited for verification.
- The submitter is unchanged. It resent 62,000 to 74,000 transactions in these peaks, and refused transfers took 7 to 9 s.
- Heavy loss that ends over a second before a cutoff still lost accepted bids.
