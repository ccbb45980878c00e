# Python binds the Rust client

**Problem.** The package repeated the encodings, the verifier, the lookups and the driver of the resend policy: 5,522 lines with its native module, which are now 2,900. The Rust crates gained about 1,900.
The journal has 21 entries on its bugs, and each new operation needed its encoding twice. The Rust client could not replace it, because it spoke only
TCP, and Python's users have HTTP endpoints and proxies.

## The transport

Only the last option was built.

| Option | Why not |
| --- | --- |
| A WebSocket or another upgrade | A default nginx drops `Upgrade` |
| Translating frames to the JSON routes | Each query needs a translation in both directions, a block's content has no route, and a submission gets no acknowledgement before its commit |
| A session that several requests share | The node keeps state that needs its own limits, and a load balancer must be sticky |
| **Each request is a short connection of the binary protocol** | |

The gateway relays the host's bytes, and counts frames by their tags to know when the response is complete. Queries use `GET`, so that a read-only proxy passes them.
The node reads a whole body before it answers, so that no proxy has to relay both directions at once. Two things had to be added for concurrent responses: a proof refers to
the last header of its own response, so the reader repeats that header; and one dropped pooled connection hides behind the others, so an overtaken request is sent again.

`reqwest` was already built for the object stores, and has the proxy variables, tunnels and SOCKS.

## The boundary

Values cross as the JSON that the Rust types already have, and Python's dataclasses stay. An operation is then one dataclass. Classes written in Rust would need
a wrapper per type and would lose `dataclasses.replace` and `match`. The risk is a field that Rust gains and Python drops, so a test compares every dataclass with the OpenAPI document.

The runtime's thread never takes the interpreter lock. The caller wakes every 50 ms to run signal handlers and to log failures, and an exception aborts its task.

An `ssl.SSLContext` exposes only its authorities. Running TLS through it would put the lock back on a bid's path, so client certificates got an option instead.

## What the Rust client lacked

| Python had | Now in Rust |
| --- | --- |
| One resumable scan of the blocks for many pruned ids, which also finds what an archive denies | `scan.rs`. Rust read 120 s of blocks per id, and timed out if it found the id |
| Batches sized to the link, and a limit on hedged bytes | `bulk.rs`, `hedge_limiter.rs` |
| A slow clock sample is not reused | `clock.rs` |
| An auction is unknown only if every node says so | `requires_unanimous_denial` |

The window alone was not enough on a slow link: the proof timeout fired, and everything was sent twice. Transfers through a relay that shares one rate between all
connections, with four validators on a busy host, one run each:

| Variant | 10,000 at 10 Mbit/s | 10,000 at 3 Mbit/s | 5,000 at 1 Mbit/s | 10,000, first validator frozen |
| --- | --- | --- | --- | --- |
| Python of 0.4.0 | 10.3 s, 5.1 MB sent, 36 connections | 26.9 s, 5.1 MB, 40 | 1,976 undetermined at 40 s | 5.0 s |
| Window | 7.5 s, 4.7 MB, 124 | 18.5 s, 5.0 MB, 184 | 24.5 s, 2.0 MB, 265 | 1.7 s |
| and the hedge limit | 6.0 s, 3.3 MB, 85 | 12.3 s, 4.1 MB, 256 | 19.6 s, 1.9 MB, 231 | 2.0 s |
| and refills of a quarter window | 5.5 s, 4.1 MB, 104 | 14.7 s, 2.9 MB, 143 | 20.4 s, 1.7 MB, 93 | 2.1 s |
| and the newest hedge first | 6.6 s, 3.0 MB, 80 | 12.3 s, 2.8 MB, 79 | 19.2 s, 1.7 MB, 109 | 1.9 s |
| and a pause while first copies are proven | 5.1 s, 2.2 MB, 38 | 11.6 s, 2.5 MB, 91 | 14.1 s, 1.1 MB, 21 | 1.0 s |

The hedge limit first saved few bytes: it released the oldest transaction, whose original was about to finish and freed the limit for the next.

The last row also has a resend policy that no longer budgets overtaken transactions. Without the pause, that policy sent 3,000 transfers (0.6 MB) at 1 Mbit/s as 1.0 to 2.0 MB in six runs.
Raising the limit only for hedges that win within 0.8 s gave 1.1 to 1.5 MB, and was dropped. The pause gave 0.7 to 0.9 MB. It ends at an age of 6 s, which is therefore what a
validator that proves only a few can cost a transfer before its hedges start.

A list that exceeds the link stays a known issue. Of 15,000 transfers at 1 Mbit/s, about 10,100 commit. After 60 s, 3,674 of the rest were undetermined while they were still sent,
2,962 when they were only looked up, and 1,703 with lookups in groups that share HTTP requests. One signed statement for many ids would end it.

One mistake: describing failures locked the submitter, which the deadline timer already held. An existing test hung on it.

## Speed

`python -m tests.benchmark`, alternating, against the same validators' binary on four cores. The range of three medians, in milliseconds:

| Task | CPU before | CPU after | Wall before | Wall after |
| --- | --- | --- | --- | --- |
| 1 bid | 7.6 to 9.3 | 4.6 to 4.8 | 150 | 150 |
| 1,000 bids | 159 to 209 | 126 to 145 | 295 to 333 | 274 to 300 |
| 10,000 transfers | 991 to 1,081 | 705 to 791 | 1,193 to 1,294 | 995 to 1,015 |
| An account | 1.8 to 2.3 | 0.9 to 1.3 | 2.3 to 3.1 | 1.4 to 2.1 |
| A certificate with 64 signers | 3.2 to 4.2 | 0.8 to 1.0 | | |

With `tests.bid_latency` (12 validators in six regions, two runs each), a bid's median time to the wire fell from 5 to 7 ms to 3 to 4 ms. The median time to its certificate
was 451 to 537 ms before and 435 to 531 ms after.

## What got worse

- A state lookup takes two round trips, for the height and for the statement. Python needed one when the validators agreed.
- `get_settlement` reads all bidders' settlements instead of one certificate. In return, `None` is proven.
- After an outage, a bid waits for the new connection's handshake, which is one more round trip.
- A stream fetches a block's events in a second request. Eight run ahead, so only its latency grows.
- The package needs nodes of this release, and its build compiles the TLS library.
