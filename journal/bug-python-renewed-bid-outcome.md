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

**What remains.** A lookup by id outside the sealing client answers for the exact id, which did expire. No node can do better: the id is
the hash of bytes that were never sent, so the ledger is the same whether they held this bid or any other. `Expired` cannot
exclude a copy that the sealing client sends later or has in flight; a replacement with the same `bid_id` cannot count beside it.

**Two later cases.** The sealing client's `get_transaction` now looks up both ids. Bytes that 0.3.0 sealed have no computable copies, so
if the ledger has their version, the client follows the auction's `auction_activity` events backwards and compares the accepted operations.
Answering `Undetermined` instead would have made a program that retries loop forever. That scan does not replace the search by id:
under load it reads megabytes per block, where a bid that is ten minutes old needs seven lookups.
A tester showed that the scan failed on any block with a validator's own operation; it now skips what it cannot decode. Still open: such bytes return their own
failure if they have not expired yet, or were withdrawn before a settlement. Searching superseded versions also makes 100 old bids `Undetermined` at the timeout.

**Tests.** The last six of `test_bidding.py`, which fail without the fixes, and `test_late_copy_of_a_bid_needs_no_pruned_blocks`.

**Expected to fail**, for what remains: `test_known_issue_other_client_finds_the_stored_id_expired`.
