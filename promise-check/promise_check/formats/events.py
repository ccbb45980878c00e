"""A block's ledger events and transactions, and the header's commitment to them."""

from dataclasses import dataclass

from .auctions import (
    Loan,
    SealedAuction,
    Settlement,
    read_loan,
    read_sealed_auction,
    read_settlement,
)
from .block_votes import read_block_votes
from .borsh import FormatError, Reader, encode_integer, require_condition
from .certificates import (
    CertifiedHeader,
    InclusionProof,
    read_certified_header,
    read_inclusion_proof,
    verify_inclusion,
)
from .event_trees import compute_full_tree, compute_sparse_tree
from .signatures import hash_sha256
from .transactions import EXPIRY_OFFSET, compute_id

SEED_MARKER = b"\xfe\xff\xff\xff"
SPARSE_MARKER = b"\xfd\xff\xff\xff"
EVENTS_PREFIX = b"events"


@dataclass(frozen=True)
class AuctionChange:
    """The creation, extension, closing or end of an auction, which its phase distinguishes."""

    auction: SealedAuction


@dataclass(frozen=True)
class LoanPayment:
    loan: Loan
    principal_cents: int
    paid_cents: int


@dataclass(frozen=True)
class LoanDefault:
    loan: Loan


@dataclass(frozen=True)
class Revocation:
    auction_id: bytes
    bidder: bytes
    event_count: int
    bid_ids: tuple[int, ...]
    has_ladder: bool = False


@dataclass(frozen=True)
class SkippedLadders:
    bidder: bytes
    transaction_id: bytes
    # The auction and the result of each.
    causes: tuple[tuple[bytes, int], ...]


Event = AuctionChange | Settlement | LoanPayment | LoanDefault | Revocation | SkippedLadders


@dataclass(frozen=True)
class ProvenTransaction:
    encoding: bytes
    proof: InclusionProof


@dataclass(frozen=True)
class BlockContent:
    certified: CertifiedHeader
    # The header's state_changes_hash that the events give, or None without events.
    commitment: bytes | None
    events: tuple[Event, ...]
    transactions: tuple[ProvenTransaction, ...]


def read_event(reader: Reader) -> tuple[bytes, Event | None]:
    """Return the encoding, and the event if the checks model its kind."""
    start = reader.offset
    event: Event | None = None
    match reader.read_integer(1):
        case 0:
            reader.read_array(32)
            reader.read_option("Q")
            reader.read_array(4)
        case 1 | 2 | 3 | 5:
            event = AuctionChange(read_sealed_auction(reader))
        case 4:
            event = read_settlement(reader)
        case 6:
            event = LoanPayment(read_loan(reader), reader.read_integer(8), reader.read_integer(8))
        case 7:
            event = LoanDefault(read_loan(reader))
        case 8:
            read_loan(reader)
        case 9:
            reader.read_array(2 + 32 + 8)
        case 10:
            auction_id, bidder, event_count = reader.read_fields("32s32sQ")
            bid_ids = tuple(reader.read_list(lambda item: item.read_integer(4)))
            has_ladder, event_count = divmod(event_count, 2**63)
            event = Revocation(auction_id, bidder, event_count, bid_ids, bool(has_ladder))
        case 11:
            bidder, transaction_id = reader.read_fields("32s40s")
            causes = reader.read_list(lambda item: (item.read_array(32), item.read_integer(1)))
            event = SkippedLadders(bidder, transaction_id, causes)
        case tag:
            raise FormatError(f"unknown event tag {tag}")
    return reader.data[start : reader.offset], event


def read_proven_transaction(reader: Reader) -> ProvenTransaction:
    """Read any operation: it ends 4 bytes before its id, which starts with its expiry."""
    start = reader.offset
    id_prefix = reader.data[start + EXPIRY_OFFSET : start + EXPIRY_OFFSET + 8][::-1]
    id_offset = start + EXPIRY_OFFSET + 8
    while (id_offset := reader.data.find(id_prefix, id_offset + 1)) >= 0:
        if reader.data.startswith(compute_id(reader.data[start : id_offset - 4]), id_offset):
            encoding = reader.read_array(id_offset - 4 - start)
            return ProvenTransaction(encoding, read_inclusion_proof(reader))
    raise FormatError(f"transaction at offset {start} is not followed by its id")


def read_block_content(reader: Reader) -> BlockContent:
    certified = read_certified_header(reader)
    read_block_votes(reader)
    commitment, events = None, []
    if reader.read_bool():
        changes_hash, marker, seed = reader.read_array(32), b"", b""
        if reader.data.startswith((SEED_MARKER, SPARSE_MARKER), reader.offset):
            marker, seed = reader.read_array(4), reader.read_array(32)
        items = reader.read_list(read_event)
        compute_tree = compute_sparse_tree if marker == SPARSE_MARKER else compute_full_tree
        index_count, root = compute_tree([encoding for encoding, _ in items], seed)
        digest = hash_sha256(changes_hash + encode_integer(index_count, 4) + root)
        commitment = EVENTS_PREFIX + digest[len(EVENTS_PREFIX) :]
        events = [event for _, event in items if event]
    transactions = reader.read_list(read_proven_transaction)
    return BlockContent(certified, commitment, tuple(events), transactions)


def verify_block_content(content: BlockContent) -> None:
    header = content.certified.header
    has_events = header.state_changes_hash.startswith(EVENTS_PREFIX)
    require_condition(
        content.commitment == (header.state_changes_hash if has_events else None),
        f"events of block {header.height} do not match state_changes_hash",
    )
    for transaction in content.transactions:
        verify_inclusion(header, transaction.proof)
