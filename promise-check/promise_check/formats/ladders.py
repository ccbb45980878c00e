"""The operation that replaces a bidder's ladders, and the Merkle root that its id covers."""

from dataclasses import dataclass

from .auctions import BidContent
from .borsh import (
    Reader,
    encode_bytes,
    encode_integer,
    encode_list,
    encode_option,
    require_condition,
)
from .signatures import hash_sha256

LADDERS_TAG, EXCERPT_TAG = 34, 35
LEAF_COUNT = 16
LADDER_SIZES = (16, 32, 64, 100)
STEP_BYTES = 13
# The timelocked key, the nonce, the tag and the count of steps.
PAYLOAD_OVERHEAD_BYTES = 152 + 4


@dataclass(frozen=True)
class Ladder:
    """An empty `payload` withdraws all bids."""

    auction_id: bytes
    version: int
    payload: bytes


@dataclass(frozen=True)
class LadderReplacement:
    salt_seed: bytes
    ladders: tuple[Ladder, ...]

    def derive_salt(self, index: int) -> bytes:
        return hash_sha256(self.salt_seed + encode_integer(index, 4))

    def compute_root(self) -> bytes:
        leaves = [self.derive_salt(index) for index in range(LEAF_COUNT)]
        for index, ladder in enumerate(self.ladders[:LEAF_COUNT]):
            leaves[index] = hash_leaf(ladder, leaves[index])
        nodes = sorted(leaves)
        while len(nodes) > 1:
            pairs = zip(nodes[::2], nodes[1::2], strict=True)
            nodes = [hash_sha256(b"\1" + left + right) for left, right in pairs]
        return nodes[0]


def hash_leaf(ladder: Ladder, salt: bytes) -> bytes:
    return hash_sha256(b"\1" + hash_sha256(b"\0" + encode_ladder(ladder)) + salt)


def pad_step_count(step_count: int) -> int:
    return next(size for size in LADDER_SIZES if size >= step_count)


def get_ladder_size(payload: bytes) -> int:
    return max(0, len(payload) - PAYLOAD_OVERHEAD_BYTES) // STEP_BYTES


def get_step_key(payload: bytes, index: int) -> bytes:
    """Return the key of a step among the recorder's plaintexts. No payload has its length."""
    return payload + bytes([index])


def encode_steps(steps: list[BidContent]) -> bytes:
    elements = [
        encode_integer(it.amount_cents, 8) + encode_option(it.rate_ppm, "i") for it in steps
    ]
    return encode_list(elements)


def encode_ladder_plaintext(steps: list[BidContent]) -> bytes:
    return encode_steps(steps).ljust(4 + STEP_BYTES * pad_step_count(len(steps)), b"\0")


def encode_ladder(ladder: Ladder) -> bytes:
    return ladder.auction_id + encode_integer(ladder.version, 4) + encode_bytes(ladder.payload)


def encode_replacement(replacement: LadderReplacement) -> bytes:
    ladders = encode_list([encode_ladder(ladder) for ladder in replacement.ladders])
    return bytes([LADDERS_TAG]) + replacement.salt_seed + ladders


def read_ladder(reader: Reader) -> Ladder:
    return Ladder(reader.read_array(32), reader.read_integer(4), reader.read_bytes())


def read_replacement(reader: Reader) -> LadderReplacement:
    """`reader` is after the tag."""
    return LadderReplacement(reader.read_array(32), reader.read_list(read_ladder))


def read_leaf_root(reader: Reader) -> bytes:
    digest = hash_leaf(read_ladder(reader), reader.read_array(32))
    index = reader.read_integer(1)
    for level in range(LEAF_COUNT.bit_length() - 1):
        sibling = reader.read_array(32)
        digest = hash_sha256(b"\1" + (sibling + digest if index >> level & 1 else digest + sibling))
    return digest


def read_root(reader: Reader) -> bytes:
    """Read the ladders of a transaction, or the excerpt of them in an auction's history."""
    if (tag := reader.read_integer(1)) == LADDERS_TAG:
        return read_replacement(reader).compute_root()
    require_condition(tag == EXCERPT_TAG, f"operation {tag} has no ladders")
    roots = set(reader.read_list(read_leaf_root))
    require_condition(len(roots) == 1, f"an excerpt has {len(roots)} roots, expected 1")
    return roots.pop()
