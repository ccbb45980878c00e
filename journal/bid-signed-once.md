# A sealed bid is signed once

**Problem.** A transaction lives for at most 120 s, and bidders seal hours ahead. Python therefore signed a sealed bid again when it was sent, under a new id.
A lookup of the stored id answered `Expired` although the bid counted. Finding the copy that succeeded took about 400 lines, and worked only from the bytes and only in Python.

| Option | Verdict |
| --- | --- |
| A longer lifetime for bids | Lookups and pruning rely on the 120 s |
| `seal_bids` returns operations, as in Rust | The cleanest types, but every program that submits or stores its result breaks |
| Sign at sealing, and let the bid expire | A program that seals early and sends later loses its bid |
| **Sign at the first use of `id`, `body` or `encoding`** | No id can be observed before it is final |

A program that stores the `encoding` early without `send_at_ms` now gets a true `Expired`, where it used to get a second copy. The changelog has that step.
`repr` does not sign, copying and pickling do, and a forked process may not sign its parent's bid.

`test_bid_sealed_long_ago_has_one_id` and `test_stored_bid_is_never_signed_again` fail with the package of 0.4.0.

**Found on the way.** Sealing drew its nonce from a thread's generator, which a fork copies. Parent and child then sealed with the same key and nonce, and
`test_forked_process_needs_a_new_client_and_draws_other_nonces` got two identical payloads. The binding now reseeds before each bid.
