"""Signs a sealed bid again, so that any holder of one copy can compute the ids of all copies.

Copy `index` differs from copy 0 only in its nonce, which holds the index, and in its expiry, which
is `index` periods later. An id does not cover the signature, so computing one needs no key. The
ledger accepts each version of a bid once, so at most one copy succeeds. Only the client that sealed
a bid signs it again, and only once.
"""

import secrets
from dataclasses import replace

from .codec import encode
from .crypto import PrivateKey
from .operations import SubmitBid
from .transactions import Transaction, TransactionBody
from .verifier import MAX_LIFETIME_MS

# A transaction lives for at most 120 s. The difference covers the error of the cluster's time.
BID_LIFETIME_MS = 115_000
MIN_REMAINING_LIFETIME_MS = 15_000
# A new copy has at least 30 s left. Stored bids depend on this value and on the nonce's layout.
RENEWAL_PERIOD_MS = 85_000
# The nonce is this tag, 4 random bytes and the index. The payload has a random nonce of its own.
NONCE_TAG = b"renewal1"
INDEX_OFFSET = 12


def sign_renewable_bid(
    key: PrivateKey, chain_id: bytes, bid: SubmitBid, expiry_ms: int
) -> Transaction:
    nonce = NONCE_TAG + secrets.token_bytes(4) + bytes(4)
    body = TransactionBody(1, chain_id, key.public_key, nonce, expiry_ms, bid)
    return Transaction.sign_body(key, body)


def is_renewable(body: TransactionBody) -> bool:
    is_tagged = isinstance(body.operation, SubmitBid) and body.nonce.startswith(NONCE_TAG)
    return is_tagged and derive_copy(body, 0).expiry_ms >= 0


def get_copy_index(body: TransactionBody) -> int:
    return int.from_bytes(body.nonce[INDEX_OFFSET:], "big")


def derive_copy(body: TransactionBody, index: int) -> TransactionBody:
    nonce = body.nonce[:INDEX_OFFSET] + index.to_bytes(4, "big")
    expiry_ms = body.expiry_ms + (index - get_copy_index(body)) * RENEWAL_PERIOD_MS
    return replace(body, nonce=nonce, expiry_ms=expiry_ms)


def compute_copy_index(body: TransactionBody, time_ms: int) -> int:
    """Returns the index of the copy to send at `time_ms`, which is at least that of `body`."""
    if body.expiry_ms - time_ms >= MIN_REMAINING_LIFETIME_MS:
        return get_copy_index(body)
    return get_copy_index(body) + (time_ms + BID_LIFETIME_MS - body.expiry_ms) // RENEWAL_PERIOD_MS


def compute_copy_id(body: TransactionBody, index: int) -> bytes:
    copy = derive_copy(body, index)
    return copy.compute_id(encode(copy))


def list_other_indexes(body: TransactionBody, time_ms: int) -> range:
    """Returns the indexes of the other copies that can have been signed by `time_ms`."""
    return range(1) if get_copy_index(body) else range(1, compute_copy_index(body, time_ms) + 1)


def list_valid_indexes(body: TransactionBody, block_time_ms: int) -> range:
    """Returns the indexes of the copies that a block can hold. They can be negative."""
    offset_ms = block_time_ms - body.expiry_ms + (get_copy_index(body) + 1) * RENEWAL_PERIOD_MS
    return range(offset_ms // RENEWAL_PERIOD_MS, (offset_ms + MAX_LIFETIME_MS) // RENEWAL_PERIOD_MS)
