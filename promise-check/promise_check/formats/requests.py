"""Frames from a client to a validator."""

from dataclasses import dataclass

from .auctions import LoanId, encode_loan_id, read_loan_id
from .borsh import FormatError, Reader, encode_bytes, encode_integer, encode_option

ARCHIVE_INDEX = 65535


@dataclass(frozen=True)
class Submit:
    transaction: bytes
    needs_acknowledgement: bool = False


@dataclass(frozen=True)
class StatusQuery:
    pass


@dataclass(frozen=True)
class TransactionQuery:
    id: bytes


@dataclass(frozen=True)
class BlockQuery:
    """A `height` of None requests the latest block, without its entries."""

    height: int | None


@dataclass(frozen=True)
class AccountQuery:
    public_key: bytes
    height: int


@dataclass(frozen=True)
class AuctionQuery:
    auction_id: bytes
    height: int


@dataclass(frozen=True)
class StateQuery:
    """`subject` is the id of a sealed auction or of a loan."""

    subject: bytes | LoanId
    height: int


@dataclass(frozen=True)
class SupplyQuery:
    height: int


@dataclass(frozen=True)
class ContentQuery:
    """Requests a block's events and, with a `first_index`, its transactions."""

    height: int
    first_index: int | None = None


@dataclass(frozen=True)
class AuctionHistoryQuery:
    """Requests the block with the auction's result, and some of its earlier ones."""

    auction_id: bytes


@dataclass(frozen=True)
class ArchivesQuery:
    pass


Query = (
    StatusQuery
    | TransactionQuery
    | BlockQuery
    | AccountQuery
    | AuctionQuery
    | StateQuery
    | SupplyQuery
    | ContentQuery
    | AuctionHistoryQuery
    | ArchivesQuery
)
Request = Submit | Query


def encode_hello(chain_id: bytes, validator: int) -> bytes:
    index = ARCHIVE_INDEX if validator < 0 else validator
    return b"daltoncl" + encode_integer(1, 2) + chain_id + encode_integer(index, 2)


def encode_query(query: Query) -> bytes:
    match query:
        case StatusQuery():
            return b"\0"
        case TransactionQuery(transaction_id):
            return b"\1" + transaction_id
        case BlockQuery(height):
            return b"\2\0\0" if height is None else b"\2\1" + encode_integer(height, 8) + b"\1"
        case AccountQuery(public_key, height):
            return b"\3" + public_key + encode_integer(height, 8)
        case AuctionQuery(auction_id, height):
            return b"\4" + auction_id + encode_integer(height, 8)
        case StateQuery(subject, height):
            encoding = (
                b"\0" + subject if isinstance(subject, bytes) else b"\2" + encode_loan_id(subject)
            )
            return b"\7" + encoding + encode_integer(height, 8)
        case SupplyQuery(height):
            return b"\7\6" + encode_integer(height, 8)
        case ContentQuery(height, first_index):
            return b"\x08" + encode_integer(height, 8) + encode_option(first_index, "I")
        case AuctionHistoryQuery(auction_id):
            return b"\x09" + auction_id + b"\0"
        case ArchivesQuery():
            return b"\x0a"


def encode_request(request_id: int, request: Request) -> bytes:
    if isinstance(request, Submit):
        tag = b"\3" if request.needs_acknowledgement else b"\0"
        return tag + encode_integer(request_id, 8) + encode_bytes(request.transaction)
    return b"\1" + encode_integer(request_id, 8) + encode_query(request)


def read_state_query(reader: Reader) -> StateQuery | SupplyQuery:
    if (tag := reader.read_integer(1)) == 6:
        return SupplyQuery(reader.read_integer(8))
    subject = read_loan_id(reader) if tag else reader.read_array(32)
    return StateQuery(subject, reader.read_integer(8))


def read_query(reader: Reader) -> Query:
    match reader.read_integer(1):
        case 0:
            return StatusQuery()
        case 1:
            return TransactionQuery(reader.read_array(40))
        case 2:
            return BlockQuery(reader.read_integer(8) if reader.read_bool() else None)
        case 3:
            return AccountQuery(reader.read_array(32), reader.read_integer(8))
        case 4:
            return AuctionQuery(reader.read_array(32), reader.read_integer(8))
        case 7:
            return read_state_query(reader)
        case 8:
            return ContentQuery(reader.read_integer(8), reader.read_option("I"))
        case 9:
            return AuctionHistoryQuery(reader.read_array(32))
        case 10:
            return ArchivesQuery()
        case tag:
            raise FormatError(f"unknown query tag {tag}")


def decode_request(frame: bytes) -> tuple[int, Request]:
    reader = Reader(frame)
    tag, request_id = reader.read_integer(1), reader.read_integer(8)
    return request_id, read_query(reader) if tag == 1 else Submit(reader.read_bytes(), tag == 3)
