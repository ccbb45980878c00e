# Bids that waited before their first read were late, and nothing showed it

**Found by** an independent model tester, on real processes, while it checked the fixes of [client turns](bug-client-work-without-turn.md) and [the overload flag](bug-overload-flag-missing.md). Release 0.5.0 has it too.

**Showed as** late bids behind a `complete` close that listed nobody. 3,500 HTTP connections each sent one bid, at least 260 ms before the cutoff, to a validator with one core: 2,052 to 2,130 were late, in 3 of 3 trials.

**Cause.** A bid's wait began when a client thread had read it. The queue that matters is ahead of that thread: the accept queue, the socket, and the buffers of TLS and HTTP.
The frames route measured no wait at all, and a restart forgot every refusal and delay.

**Fix.** Input counts as a bid until it is decoded.

| Where the input is | What covers it |
| --- | --- |
| An accept queue or a socket | `InputMonitor` has a second, level-triggered epoll set, which a thread samples every 5 ms. Input has arrived no earlier than the last time at which its socket was empty |
| The buffers of TLS, HTTP or the frame reader | They read only when they hold no complete request, so the bytes of one read wait until the next read |
| An HTTP request | Each POST waits from its head on, except while its client has yet to send the body |
| The frames route's pipe | Until the host has drained it |
| Admission | A bid's `received_at` is its socket's arrival time |
| Input that is discarded unread, with a displaced connection or a refused body | It counts as a refusal. Reading the fix found this |
| A process that was paused | The protocol thread takes a sample itself if the last is over 20 ms old |
| A process that has stopped | A restart counts as a refused connection, which flags the cutoffs of the next 30 s |

The same trials now list the validator. Their bids are still late: one core does not serve 3,500 requests in 250 ms.

**Rejected.** A heartbeat of the client threads would flag every busy host, with or without input. A wrapper around each socket's waker sees nothing while its thread gets no CPU time.
Kernel receive timestamps are known only after the read, which may follow the vote. An edge-triggered set needs a lock around each read to tell drained input from new input.

**Cost.** One thread with 200 wake-ups per second, each of which visits every client socket. One `epoll_ctl` per connection, and a clock reading per read.
More results list a validator although no bid was late: for 30 s after its restart, and whenever any input has waited 30 to 40 ms at the cutoff.

**Forged bids still flag an honest validator,** and that cannot be avoided. A validator that refuses or has not yet read some input cannot tell whether it holds a valid bid, because verifying it is the work that it lacks time for.
A run with forged input and one with a valid bid in its place look the same to it, and the second requires the flag. The flag changes neither the status nor the outage rule.

**Open.** A restart forgets a refusal for a cutoff that is over 30 s away. That bid's client got the refusal, and has that long to send it again.

**Tests.** `a_bid_that_is_unread_at_its_cutoff_flags_it` and `a_restart_flags_the_next_cutoffs` in `dalton-node`, `a_bid_counts_as_waiting_at_every_step_from_the_accept_queue_to_the_host` in `dalton-http`,
and `crates/dalton-admission/tests/listeners.rs`.

## Why those bids are still late

`perf` shows 130 to 190 µs of CPU time per request, over all threads, and a flat profile. The HTTP thread has 55 to 75 µs of that, a quarter of it in the kernel. A bid that arrives at the safe lead has about 135 ms to spare, so one core carries about 1,000 such requests.
With four cores the one HTTP thread is the limit: 2,000 requests lost 0 and 207 bids, and 3,500 lost 1,165 and 2,400. From as many addresses they lost 1,303 and 1,480, so the turns of an address are not the cause.

A refusal cannot help, because it needs the same read. Further HTTP threads would raise the limit, and were not tried.
`known_issue_bids_on_thousands_of_http_connections_are_read_too_late` keeps the case.
