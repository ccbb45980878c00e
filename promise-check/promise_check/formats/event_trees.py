"""The Merkle trees of a block's encoded events. Each function returns event_count and the root."""

from .borsh import encode_integer
from .certificates import compute_tree_root, hash_node
from .signatures import hash_sha256

MIN_INDEX_COUNT = 1 << 20
# The private events whose encoding has an auction id after the tag.
GROUPED_TAGS = frozenset({4, 6, 7, 8, 10})


def hash_event(encoding: bytes, seed: bytes, index: int) -> bytes:
    leaf = hash_sha256(b"\0" + encoding)
    return hash_node(leaf, hash_sha256(seed + encode_integer(index, 4))) if seed else leaf


def hash_with_label(label: bytes, content: bytes) -> bytes:
    return hash_sha256(encode_integer(len(label), 4) + label + content)


def compute_full_tree(encodings: list[bytes], seed: bytes) -> tuple[int, bytes]:
    leaves = [hash_event(encoding, seed, index) for index, encoding in enumerate(encodings)]
    return len(leaves), compute_tree_root(leaves)


def compute_sparse_tree(encodings: list[bytes], seed: bytes) -> tuple[int, bytes]:
    index_count = max(MIN_INDEX_COUNT, 1 << (2 * len(encodings) - 1).bit_length())
    groups = [encoding[1:33] if encoding[0] in GROUPED_TAGS else None for encoding in encodings]
    group_starts = [
        group is None or offset == 0 or group != groups[offset - 1]
        for offset, group in enumerate(groups)
    ]
    gap_limit, gap_sum = index_count // 2 // max(sum(group_starts), 1), 0
    level = {}
    for offset, encoding in enumerate(encodings):
        if group_starts[offset]:
            digest = hash_with_label(b"gap", seed + encode_integer(offset, 4))
            gap_sum += int.from_bytes(digest[:4], "little") % gap_limit
        level[offset + gap_sum] = hash_event(encoding, seed, offset + gap_sum)

    def get_node(depth: int, index: int) -> bytes:
        position = bytes([depth]) + encode_integer(index, 4)
        return level.get(index) or hash_with_label(b"empty", seed + position)

    root_depth = index_count.bit_length() - 1
    for depth in range(root_depth):
        level = {
            index // 2: hash_node(get_node(depth, index & ~1), get_node(depth, index | 1))
            for index in level
        }
    return index_count, get_node(root_depth, 0)
