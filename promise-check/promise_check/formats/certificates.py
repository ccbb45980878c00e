"""Headers, commit proofs and Merkle proofs."""

import struct
from collections.abc import Sequence
from dataclasses import dataclass

from .borsh import Reader, encode_integer, require_condition
from .genesis import Genesis
from .signatures import hash_sha256

HEADER = struct.Struct("<BQQ32sQ32s32xI32s32s40x32s33x")
COMMIT_PHASE = 1
MAX_DESCENDANTS = 63


@dataclass(frozen=True)
class Header:
    hash: bytes
    version: int
    epoch: int
    height: int
    parent_hash: bytes
    time_ms: int
    time_votes_hash: bytes
    transaction_count: int
    transactions_root: bytes
    state_changes_hash: bytes
    configuration_hash: bytes


@dataclass(frozen=True)
class VoteSignature:
    validator: int
    timestamp_ms: int
    signature: bytes


@dataclass(frozen=True)
class CertifiedHeader:
    header: Header
    descendants: tuple[Header, ...]
    phase_and_target: bytes
    signers: tuple[VoteSignature, ...]


@dataclass(frozen=True)
class Entry:
    id: bytes
    result: int


@dataclass(frozen=True)
class InclusionProof:
    index: int
    entry: Entry
    path: tuple[bytes, ...]


def read_header(reader: Reader) -> Header:
    encoding = reader.read_array(HEADER.size)
    return Header(hash_sha256(encoding), *HEADER.unpack(encoding))


def read_vote_signature(reader: Reader) -> VoteSignature:
    return VoteSignature(reader.read_integer(2), reader.read_integer(8), reader.read_array(64))


def read_certified_header(reader: Reader) -> CertifiedHeader:
    return CertifiedHeader(
        header=read_header(reader),
        descendants=reader.read_list(read_header),
        phase_and_target=reader.read_array(57),
        signers=reader.read_list(read_vote_signature),
    )


def read_entry(reader: Reader) -> Entry:
    return Entry(reader.read_array(40), reader.read_integer(1))


def read_inclusion_proof(reader: Reader) -> InclusionProof:
    index, entry = reader.read_integer(4), read_entry(reader)
    return InclusionProof(index, entry, reader.read_list(lambda item: item.read_array(32)))


def verify_certified_header(genesis: Genesis, certified: CertifiedHeader) -> None:
    phase, epoch, _, height, header_hash = struct.unpack("<BQQQ32s", certified.phase_and_target)
    require_condition(certified.header.version == 1, "header version is not 1")
    require_condition(phase == COMMIT_PHASE, f"phase {phase} is not commit")
    require_condition(len(certified.descendants) <= MAX_DESCENDANTS, "too many descendants")
    require_condition(epoch == certified.header.epoch, "vote target is in another epoch")
    last = certified.header
    for descendant in certified.descendants:
        require_condition(descendant.parent_hash == last.hash, "descendant has another parent")
        last = descendant
    require_condition(
        (epoch, height, header_hash) == (last.epoch, last.height, last.hash),
        f"vote target is not the header at height {last.height}",
    )
    require_condition(
        genesis.find_configuration_number(last.configuration_hash) is not None,
        "configuration_hash is not that of the genesis validators",
    )
    for signer in certified.signers:
        content = certified.phase_and_target + encode_integer(signer.timestamp_ms, 8)
        genesis.verify_signature(signer.validator, "vote", content, signer.signature)
    genesis.verify_quorum([signer.validator for signer in certified.signers])


def hash_leaf(entry: Entry) -> bytes:
    return hash_sha256(b"\0" + entry.id + bytes([entry.result]))


def hash_node(left: bytes, right: bytes) -> bytes:
    return hash_sha256(b"\1" + left + right)


def compute_merkle_root(entries: Sequence[Entry]) -> bytes:
    return compute_tree_root([hash_leaf(entry) for entry in entries])


def compute_tree_root(leaves: list[bytes]) -> bytes:
    level = leaves or [bytes(32)]
    while len(level) > 1:
        pairs = [level[index : index + 2] for index in range(0, len(level), 2)]
        level = [hash_node(*pair) if len(pair) == 2 else pair[0] for pair in pairs]
    return level[0]


def verify_inclusion(header: Header, proof: InclusionProof) -> None:
    index, count, path = proof.index, header.transaction_count, list(proof.path)
    require_condition(index < count, f"index {index} is not below transaction_count {count}")
    digest = hash_leaf(proof.entry)
    while count > 1:
        if index % 2 == 1 or index + 1 < count:
            require_condition(bool(path), "Merkle path is too short")
            sibling = path.pop(0)
            digest = hash_node(sibling, digest) if index % 2 else hash_node(digest, sibling)
        index, count = index // 2, (count + 1) // 2
    require_condition(
        not path and digest == header.transactions_root,
        "Merkle path does not lead to transactions_root",
    )
