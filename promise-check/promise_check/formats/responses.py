"""Frames from a validator to a client."""

from dataclasses import dataclass
from functools import lru_cache

from .block_votes import BlockVotes, read_block_votes
from .borsh import FormatError, Reader, require_condition
from .certificates import (
    CertifiedHeader,
    Entry,
    InclusionProof,
    read_certified_header,
    read_entry,
    read_inclusion_proof,
)
from .events import BlockContent, read_block_content
from .statements import SignedStatement, read_signed_statement
from .transactions import Refusal


@dataclass(frozen=True)
class Status:
    is_voting: bool
    leader: int | None
    committed_height: int
    cluster_time_ms: int
    is_available: bool
    is_current: bool
    history_start: int = 1


@dataclass(frozen=True)
class Committed:
    certified: CertifiedHeader
    proof: InclusionProof
    transaction: bytes


@dataclass(frozen=True)
class Pending:
    pass


@dataclass(frozen=True)
class Block:
    certified: CertifiedHeader
    time_votes: BlockVotes
    entries: tuple[Entry, ...] | None


@dataclass(frozen=True)
class Failed:
    reason: bytes


NOT_RETAINED = Failed(b"\1")


@dataclass(frozen=True)
class Contents:
    blocks: tuple[BlockContent, ...]


@dataclass(frozen=True)
class ArchiveEntry:
    address: str
    confirmed_height: int
    store_id: bytes = b""
    expiry_ms: int = 0


@dataclass(frozen=True)
class Archives:
    entries: tuple[ArchiveEntry, ...]


Reply = Status | Committed | Pending | Block | SignedStatement | Failed | Contents | Archives


@dataclass(frozen=True)
class Accepted:
    request_id: int


@dataclass(frozen=True)
class Refused:
    request_id: int
    refusal: Refusal


@dataclass(frozen=True)
class Replied:
    request_id: int
    reply: Reply


@dataclass(frozen=True)
class Closing:
    reason: bytes


Response = CertifiedHeader | InclusionProof | Accepted | Refused | Replied | Closing


def read_status(reader: Reader) -> Status:
    reader.read_array(2 + 8 + 8)  # validator, epoch, configuration_number
    is_voting = reader.read_bool()
    reader.read_array(1 + 8)  # is_rejoining, view
    leader = reader.read_integer(2) if reader.read_bool() else None
    committed_height = reader.read_integer(8)
    reader.read_array(8)  # committed_time_ms
    cluster_time_ms = reader.read_integer(8)
    reader.read_array(8)  # connected_stake
    is_available, is_current = reader.read_bool(), reader.read_bool()
    history_start = reader.read_integer(8)
    return Status(
        is_voting,
        leader,
        committed_height,
        cluster_time_ms,
        is_available,
        is_current,
        history_start,
    )


def read_archive_entry(reader: Reader) -> ArchiveEntry:
    reader.read_array(32)  # public_key
    address = reader.read_bytes().decode(errors="replace")
    if not reader.read_bool():
        return ArchiveEntry(address, 0)
    store_id, height = reader.read_array(16), reader.read_integer(8)
    return ArchiveEntry(address, height, store_id, reader.read_integer(8))


def read_committed(reader: Reader) -> Committed:
    require_condition(reader.read_integer(1) == 1, "certificate version is not 1")
    require_condition(reader.read_integer(4) == 0, "configuration proofs are not supported")
    certified, proof = read_certified_header(reader), read_inclusion_proof(reader)
    return Committed(certified, proof, reader.read_remainder())


@lru_cache(maxsize=4096)
def decode_reply(encoding: bytes) -> Reply:
    reader = Reader(encoding)
    reply: Reply
    match reader.read_integer(1):
        case 0:
            reply = read_status(reader)
        case 1:
            reply = read_committed(reader)
        case 2:
            reply = Pending()
        case 3:
            certified, time_votes = read_certified_header(reader), read_block_votes(reader)
            entries = reader.read_list(read_entry) if reader.read_bool() else None
            reply = Block(certified, time_votes, entries)
        case 4:
            reply = read_signed_statement(reader)
        case 5:
            reply = Failed(reader.read_remainder())
        case 8:
            reply = Contents(reader.read_list(read_block_content))
        case 9:
            reply = Archives(reader.read_list(read_archive_entry))
        case tag:
            raise FormatError(f"unknown reply tag {tag}")
    reader.require_end()
    return reply


def decode_response(frame: bytes) -> Response:
    reader = Reader(frame)
    response: Response
    match reader.read_integer(1):
        case 0:
            response = read_certified_header(reader)
        case 1:
            response = read_inclusion_proof(reader)
        case 2:
            request_id, tag = reader.read_integer(8), reader.read_integer(1)
            require_condition(tag <= max(Refusal), f"unknown refusal tag {tag}")
            return Refused(request_id, Refusal(tag))
        case 3:
            response = Replied(reader.read_integer(8), decode_reply(reader.read_remainder()))
        case 4:
            response = Closing(reader.read_bytes())
        case 5:
            response = Accepted(reader.read_integer(8))
        case tag:
            raise FormatError(f"unknown response tag {tag}")
    reader.require_end()
    return response
