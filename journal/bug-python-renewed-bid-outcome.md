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
that succeeded. If the lookup fails, the outcome is
`Undetermined`. Sealed bids are remembered by id.

**Cost.** A failed bid that is over 95 s old returns one block and a few lookups later, with one id per 85 s of its age. The nonce shows
that the Python client sealed the bid, and how many periods earlier.

**Failed attempts.** Three versions skipped the search on a hint: the bid was not in the settlement, had many copies, or had not expired. Testers found a wrong
answer behind each, because a settlement omits withdrawn bids and 0.3.0 renewed bids 15 s before their expiry. An unsigned `Pending` also counted as "did not succeed".

**The rule now** (`copy_lookup.py`). A failure needs a proof that no copy has succeeded: the bidder's versions at the auction's last open height, the final status of each id,
or the auction's blocks. Bytes of 0.3.0 have no computable copies, so their operation is compared with each accepted one. Blocks come last, because under load
each has megabytes, where a bid that is ten minutes old needs seven lookups.

**Its cost.** From about 8 s after the cutoff, an old bid's failure can need every block of the auction, at about 15 ms each on loopback with a small load.
If those are pruned and the endpoints list no archive, it stays `Undetermined`. So does a failed sealed bid that names no known sealed auction.

**What remains.** A lookup by id outside the sealing client answers `Expired` for the stored id, which did expire, while a copy counts. No answer is right in all cases.
Bytes that another process can send now expire within 120 s, and the sealing client may send a copy at any later time. Take two executions that are equal until a lookup
after that expiry. In one the bid is abandoned, and in the other it is then sent. `Expired` misleads in the second, and withholding it leaves the first undecided.

For a copy that has already committed, a prototype read the blocks of every auction on the ledger, and derived the original id from each accepted bid. It found the copy.
But an id does not show whether it is a bid's, so every expired payment pays for the search. With one auction of 200 blocks, that lookup took 408 requests and 1.4 MB instead of
2 and 0.8 kB. It still answered `Expired` for a bid that was placed right afterwards, so it was dropped. Resubmitting the bytes finds a committed copy, and a replacement with the same `bid_id` cannot count beside any.

**Tests.** `test_bid_copies.py`, the last six of `test_bidding.py`, and `test_late_copy_of_a_bid_needs_no_pruned_blocks`.

**Expected to fail**, for what remains: `test_known_issue_other_client_finds_the_stored_id_expired`.
