# Python reported an awarded bid as late or expired when its stored bytes were resubmitted

**Found** by an independent model tester, with no fault. A bid was sealed, and submitted by the sealing client over 100 s later. If another
client had already committed the bytes, the outcome was `bid_late` at a new position. If the sealing client sent it first, a new client
that resubmitted the stored bytes got `Expired`. Both outcomes are documented as safe to replace. A program that kept only `encoding`
got `Expired` even from the sealing client.

**Cause.** The client signed an old bid again with a random nonce, so nothing led from the stored bytes to the transaction that was
sent, or back. It also held sealed bids only weakly.

| Option | Why not |
| --- | --- |
| Never sign again | Early-sealed bids are promised to stay submittable |
| Look up the original id before signing again | It holds the bid back for a lookup, and a new client still finds nothing |
| Send the original and the copy | Either can win, and expired originals remain |

**Fix** (`renewal.py`). Copy `n` has `n` in its nonce and expires `n` times 85 s later, so every holder of one copy computes all ids without
the key. Sending still needs no lookup. Only after a failure does the client look up the other copies, up to the cutoff, and return the one
that succeeded. It scans pruned blocks only if the ledger shows that version of the bid in force. If the lookup fails, the outcome is
`Undetermined`. Sealed bids are remembered by id.

**Cost.** A failed bid that is over 95 s old returns one block and a few lookups later, with one id per 85 s of its age. The nonce shows
that the Python client sealed the bid, and how many periods earlier.

**What remains.** The command line, the Rust client, HTTP and `get_transaction` answer for the exact id, which did expire. `Expired` cannot
exclude a copy that the sealing client sends later or has in flight; a replacement with the same `bid_id` cannot count beside it.
Bytes that 0.3.0 sealed have no computable copies.

**Tests.** The last three of `test_bidding.py`, which fail without the fix, and `test_late_copy_of_a_bid_needs_no_pruned_blocks`.

**Expected to fail**, for what remains: `test_known_issue_stored_id_of_a_renewed_bid_is_expired` and
`test_known_issue_bid_renewed_by_release_0_3_0_is_expired`.
