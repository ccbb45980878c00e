# Refusals and controls in an overload

## Controls

An overloaded validator refused an auction's creation, a halt or a freeze like a transfer. They now share the bids' queues, where the operation alone decides, because the sender is not verified yet.
They use the reserved capacity only for an operator or auctioneer, up to 32 KiB per second. Key changes stay ordinary: every account can send them, so their reserve would have no bound.

## Refusals

`scenarios/overload-fivefold.toml` on a host at a load average of 100 to 300. Its two vCPUs committed half of their [earlier rate](peak-on-processes.md#overload), so the load was about eight times the maximum.
Each pair alternated.

| Variant | Goodput, tx/s | Its p99, s | Slowest refusal, ms | `clients` thread, % of a core |
| --- | --- | --- | --- | --- |
| Before | 9,400; 10,800; 11,800 | 1.5; 1.6; 1.7 | 752; 797; 811 | 4.8; 4.7; 4.6 |
| Refusal before decoding, and a transfer that has waited 40 ms is deferred instead of refused | 13,600; 10,300; 9,400 | 5.5; 6.2; 10.1 | 390; 249; 247 | 4.0; 4.2; 4.0 |
| Before, two runs with stalls of up to 1 s | 12,700; 8,300 | 2.4; 1.9 | 1,163; 1,130 | 4.6; 5.0 |
| **Refusal before decoding alone**, likewise | 13,200; 12,400 | 2.1; 2.4 | 1,091; 1,950 | 4.4; 4.3 |

- "Refuse only new transfers because of a backlog" has the deferral, and a later commit removes it. It replaces a late refusal with a far later certificate, and still misses 100 ms.
- Refusal before decoding saves about a tenth of the `clients` thread. Its gain in goodput is within the noise.
- Stopping the queue's growth while the admission thread gets no CPU gave refusals of 556 and 2,089 ms. It was not kept.
- Two runs with stalls of about 1 s broke `bounded_influence`, and one of them changed the view.

**Open.** Refusals still take far longer than 100 ms. Threads stall for over 100 ms in every one of these runs, so that bound needs a machine per validator to be measured.
