"""Client transactions: signing, decoding, and the refusal that invalid bytes must get."""

import os
from contextlib import suppress
from dataclasses import dataclass
from enum import IntEnum

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from .accounts import AccountOperation, Roles, encode_account_operation, read_account_operation
from .auctions import LoanId, Terms, encode_loan_id, encode_terms, read_loan_id, read_terms
from .borsh import (
    FormatError,
    Reader,
    encode_bytes,
    encode_integer,
    encode_option,
    require_condition,
)
from .ladders import LADDERS_TAG, LadderReplacement, encode_replacement, read_replacement, read_root
from .signatures import create_message, get_public_key, hash_sha256, is_signature_valid

MAX_TRANSACTION_BYTES = 16 * 1024
MAX_MEMO_BYTES = 4 * 1024
MAX_EXPIRY_MS = 120_000
SIGNATURE_BYTES = 64
KEY_SIGNATURE_BYTES = 32 + SIGNATURE_BYTES
MAX_SIGNATURE_COUNT = 16
KEYED_VERSION, APPROVED_VERSION = 2, 3
EXPIRY_OFFSET = 81
OPERATION_OFFSET = EXPIRY_OFFSET + 8


class Result(IntEnum):
    APPLIED = 0
    BID_IN_TIME = 1
    BID_LATE = 2
    BID_BEFORE_OPEN = 3
    STALE_BID_VERSION = 4
    UNKNOWN_AUCTION = 5
    INSUFFICIENT_FUNDS = 6
    UNKNOWN_RECIPIENT = 7
    MISSING_ROLE = 8
    INVALID_AUCTION_TIMES = 11
    CUTOFF_CONFLICT = 12
    WITHDRAWAL_APPLIED = 21
    BIDDER_NOT_ELIGIBLE = 26
    OPENING_KEY_REJECTED = 27
    UNKNOWN_LOAN = 28
    LOAN_ALREADY_REPAID = 29
    INVALID_REPAYMENT = 30
    LIMIT_EXCEEDED = 13
    MISSING_RESERVE_RATE = 33
    WITHDRAWAL_BEFORE_BID = 34
    LOAN_IN_COLLECTION = 35
    CUTOFF_TOO_NEAR = 36
    AUCTION_ALREADY_CANCELLED = 37
    CONTROLS_NOT_ENABLED = 38
    KEY_EXISTS = 39
    UNKNOWN_KEY = 40
    INVALID_THRESHOLD = 41
    TRANSFER_LIMIT_EXCEEDED = 42
    PROPOSAL_ALREADY_EXECUTED = 43
    ACCOUNT_NOT_FROZEN = 46
    RECOVERY_PENDING = 47
    PAYMENT_ALREADY_APPLIED = 48
    MARKET_HALTED = 49
    MARKET_NOT_HALTED = 50
    AUCTION_ALREADY_CREATED = 51
    INVALID_REFINANCING = 52
    REFERENCE_IN_USE = 54


class Refusal(IntEnum):
    MALFORMED = 0
    OVERSIZED = 1
    VERSION = 2
    CHAIN = 3
    SIGNATURE = 4
    UNKNOWN_SENDER = 5
    EXPIRED = 6
    EXPIRY_TOO_FAR = 7
    OVERLOADED = 8
    UNAVAILABLE = 9
    RATE_LIMITED = 10
    UNAUTHORIZED = 11


@dataclass(frozen=True)
class Transfer:
    recipient: bytes
    amount_cents: int
    memo: bytes = b""


@dataclass(frozen=True)
class Registration:
    public_key: bytes
    roles: Roles = Roles.NONE


@dataclass(frozen=True)
class Announcement:
    open_ms: int
    cutoff_ms: int


@dataclass(frozen=True)
class Bid:
    """A `payload` of None makes it a withdrawal."""

    auction_id: bytes
    bid_id: int
    version: int
    payload: bytes | None = b"bid"


@dataclass(frozen=True)
class Creation:
    terms: Terms


@dataclass(frozen=True)
class CreditLimits:
    bidder_list: int
    limits: tuple[tuple[bytes, int], ...]


@dataclass(frozen=True)
class Repayment:
    """A `principal_cents` of None repays everything."""

    loan_id: LoanId
    principal_cents: int | None


@dataclass(frozen=True)
class Cancellation:
    auction_id: bytes


@dataclass(frozen=True)
class Postponement:
    auction_id: bytes
    cutoff_ms: int


@dataclass(frozen=True)
class MarketControl:
    is_halt: bool


Operation = (
    Transfer
    | Registration
    | Announcement
    | Bid
    | LadderReplacement
    | Creation
    | CreditLimits
    | Repayment
    | Cancellation
    | Postponement
    | MarketControl
    | AccountOperation
)


@dataclass(frozen=True)
class Transaction:
    id: bytes
    sender: bytes
    operation: Operation
    signers: frozenset[bytes] = frozenset()
    # The encoding of the proposal that it executes.
    proposal: bytes | None = None


def get_expiry_ms(transaction_id: bytes) -> int:
    return int.from_bytes(transaction_id[:8], "big")


def count_body_bytes(encoding: bytes) -> int:
    """Find the signature count from the end, since the operation may be of an unknown kind."""
    if encoding[0] in (KEYED_VERSION, APPROVED_VERSION):
        for count in range(1, MAX_SIGNATURE_COUNT + 1):
            offset = len(encoding) - count * KEY_SIGNATURE_BYTES - 4
            if offset > 0 and encoding.startswith(encode_integer(count, 4), offset):
                return offset - 8 * (encoding[0] == APPROVED_VERSION)
    return len(encoding) - SIGNATURE_BYTES


def list_bid_auctions(operation: Operation) -> list[bytes]:
    if isinstance(operation, LadderReplacement):
        return [ladder.auction_id for ladder in operation.ladders]
    return [operation.auction_id] if isinstance(operation, Bid) else []


def get_signed_bytes(body: bytes) -> bytes:
    """Replace the ladders of a body by their root."""
    with suppress(FormatError):
        root = read_root(reader := Reader(body[OPERATION_OFFSET:]))
        reader.require_end()
        return body[:OPERATION_OFFSET] + bytes([LADDERS_TAG]) + root
    return body


def compute_id(encoding: bytes) -> bytes:
    expiry = encoding[EXPIRY_OFFSET:OPERATION_OFFSET]
    return expiry[::-1] + hash_sha256(get_signed_bytes(encoding[: count_body_bytes(encoding)]))


def encode_operation(operation: Operation) -> bytes:
    match operation:
        case Transfer(recipient, amount_cents, memo):
            return b"\0" + recipient + encode_integer(amount_cents, 8) + encode_bytes(memo)
        case Registration(public_key, roles):
            return b"\1" + public_key + encode_integer(roles, 2)
        case Announcement(open_ms, cutoff_ms):
            return b"\2" + encode_integer(open_ms, 8) + encode_integer(cutoff_ms, 8)
        case Bid(auction_id, bid_id, version, payload):
            numbers = encode_integer(bid_id, 4) + encode_integer(version, 4)
            if payload is None:
                return b"\x0a" + auction_id + numbers
            return b"\3" + auction_id + numbers + encode_bytes(payload)
        case LadderReplacement():
            return encode_replacement(operation)
        case Creation(terms):
            return b"\x09" + encode_terms(terms)
        case CreditLimits(bidder_list, limits):
            entries = b"".join(bidder + encode_integer(cents, 8) for bidder, cents in limits)
            return (
                b"\x0b" + encode_integer(bidder_list, 4) + encode_integer(len(limits), 4) + entries
            )
        case Repayment(loan_id, principal_cents):
            return b"\x0c" + encode_loan_id(loan_id) + encode_option(principal_cents, "Q")
        case MarketControl(is_halt):
            return bytes([31 if is_halt else 32])
        case Cancellation(auction_id):
            return b"\x12" + auction_id
        case Postponement(auction_id, cutoff_ms):
            return b"\x13" + auction_id + encode_integer(cutoff_ms, 8)
    return encode_account_operation(operation)


def read_operation(reader: Reader) -> Operation:
    operation: Operation
    match reader.read_integer(1):
        case 0:
            operation = Transfer(reader.read_array(32), reader.read_integer(8), reader.read_bytes())
            require_condition(len(operation.memo) <= MAX_MEMO_BYTES, "memo exceeds its limit")
        case 1:
            operation = Registration(reader.read_array(32), Roles(reader.read_integer(2)))
        case 2:
            operation = Announcement(reader.read_integer(8), reader.read_integer(8))
        case 3 | 10 as tag:
            auction_id, bid_id, version = reader.read_fields("32sII")
            operation = Bid(auction_id, bid_id, version, reader.read_bytes() if tag == 3 else None)
        case 9:
            operation = Creation(read_terms(reader))
        case 11:
            bidder_list = reader.read_integer(4)
            limits = reader.read_list(lambda item: (item.read_array(32), item.read_integer(8)))
            operation = CreditLimits(bidder_list, limits)
        case 12:
            operation = Repayment(read_loan_id(reader), reader.read_option("Q"))
        case 31 | 32 as tag:
            operation = MarketControl(tag == 31)
        case 18:
            operation = Cancellation(reader.read_array(32))
        case 19:
            operation = Postponement(reader.read_array(32), reader.read_integer(8))
        case tag if tag == LADDERS_TAG:
            operation = read_replacement(reader)
        case tag:
            operation = read_account_operation(tag, reader)
    return operation


def sign_transaction(
    key: Ed25519PrivateKey, chain_id: bytes, expiry_ms: int, operation: Operation, version: int = 1
) -> bytes:
    body = bytes([version]) + chain_id + get_public_key(key) + os.urandom(16)
    body += encode_integer(expiry_ms, 8) + encode_operation(operation)
    return body + key.sign(create_message("tx", get_signed_bytes(body)))


def encode_proposal(body: bytes, expiry: bytes) -> bytes:
    return body[1:EXPIRY_OFFSET] + expiry + get_signed_bytes(body)[OPERATION_OFFSET:]


def sign_jointly(
    keys: list[Ed25519PrivateKey], fields: bytes, proposal_expiry_ms: int | None = None
) -> bytes:
    """`fields` is a body without its version."""
    body, expiry = bytes([KEYED_VERSION]) + fields, b""
    message = create_message("tx", get_signed_bytes(body))
    if proposal_expiry_ms is not None:
        body, expiry = bytes([APPROVED_VERSION]) + fields, encode_integer(proposal_expiry_ms, 8)
        message = create_message("owner", encode_proposal(body, expiry))
    signatures = b"".join(get_public_key(key) + key.sign(message) for key in keys)
    return body + expiry + encode_integer(len(keys), 4) + signatures


def decode_transaction(encoding: bytes, chain_id: bytes) -> Transaction | Refusal:
    """Return the transaction, or the refusal that the bytes alone require."""
    if len(encoding) > MAX_TRANSACTION_BYTES:
        return Refusal.OVERSIZED
    reader = Reader(encoding)
    try:
        version, actual_chain_id = reader.read_integer(1), reader.read_array(32)
        sender = reader.read_array(32)
        reader.read_array(16 + 8)
        operation = read_operation(reader)
        body = encoding[: reader.offset]
        proposal = (
            encode_proposal(body, reader.read_array(8)) if version == APPROVED_VERSION else None
        )
        if version in (KEYED_VERSION, APPROVED_VERSION):
            signatures = dict(
                reader.read_list(
                    lambda item: (item.read_array(32), item.read_array(SIGNATURE_BYTES))
                )
            )
        else:
            signatures = {sender: reader.read_array(SIGNATURE_BYTES)}
        reader.require_end()
    except FormatError:
        return Refusal.MALFORMED
    if not 1 <= version <= APPROVED_VERSION:
        return Refusal.VERSION
    if actual_chain_id != chain_id:
        return Refusal.CHAIN
    message = (
        create_message("owner", proposal)
        if proposal
        else create_message("tx", get_signed_bytes(body))
    )
    if not all(is_signature_valid(key, message, signatures[key]) for key in signatures):
        return Refusal.SIGNATURE
    return Transaction(compute_id(encoding), sender, operation, frozenset(signatures), proposal)
