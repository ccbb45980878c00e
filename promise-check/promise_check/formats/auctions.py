"""Auction terms, results, settlements and loans."""

import struct
from dataclasses import dataclass
from enum import IntEnum

from .borsh import FormatError, Reader, encode_bytes, encode_integer, encode_option
from .cutoff_certificates import read_mask

PLAINTEXT_BYTES = 32


class Proration(IntEnum):
    LARGEST_REMAINDER = 0
    ROUND_UP = 1
    NEAREST_LOT = 2


class OutageRule(IntEnum):
    CLOSE = 0
    VOID = 1
    EXTEND = 2
    EXTEND_THEN_CLOSE = 3


class Phase(IntEnum):
    OPEN = 0
    CLOSED = 1
    OPENING = 2
    SETTLED = 3
    VOIDED = 4


class CloseStatus(IntEnum):
    COMPLETE = 0
    DEGRADED = 1
    MISSED = 2
    PARTIAL = 3


class VoidReason(IntEnum):
    MISSED_CUTOFF_CLOSE = 0
    OPENING_TIMEOUT = 1
    AUCTIONEER_IN_ARREARS = 2
    CANCELLED = 3
    SHARES_LOST = 4


class BidStatus(IntEnum):
    VALID = 0
    MALFORMED_PAYLOAD = 8
    INVALID_AMOUNT = 9
    INVALID_RATE_TICK = 10
    OUTSIDE_RESERVE_RATE = 11
    NONCOMPETITIVE_LIMIT_EXCEEDED = 12
    BID_COUNT_EXCEEDED = 13
    INSUFFICIENT_FUNDS = 14
    CREDIT_LIMIT_EXCEEDED = 15
    KEY_TERM_LIMIT_EXCEEDED = 18
    KEY_RATE_LIMIT_EXCEEDED = 19
    KEY_TOTAL_LIMIT_EXCEEDED = 20
    EXPOSURE_LIMIT_EXCEEDED = 21


class LoanStatus(IntEnum):
    ACTIVE = 0
    REPAID = 1
    DEFAULTED = 2


@dataclass(frozen=True)
class Terms:
    offering_cents: int
    lot_cents: int
    rate_tick_ppm: int
    is_auctioneer_lending: bool
    is_multiple_pricing: bool
    proration: int
    reserve_rate_ppm: int | None
    accepts_any_rate: bool
    award_cap_cents: int | None
    noncompetitive_limit_cents: int | None
    noncompetitive_total_cents: int | None
    max_bids_per_bidder: int
    open_ms: int
    cutoff_ms: int
    maturity_ms: int
    is_basis_365: bool
    bidder_list: int | None
    refinances: bytes | None
    reference: bytes | None
    outage_rule: int
    extension_ms: int
    max_extension_count: int
    extends_degraded_close: bool
    opening_timeout_ms: int
    overallotment_limit_cents: int


@dataclass(frozen=True)
class AuctionSummary:
    bid_count: int
    event_count: int
    events_hash: bytes
    close_status: int | None
    closing_height: int | None
    unconfirmed_validators: frozenset[int]
    overloaded_validators: frozenset[int]


@dataclass(frozen=True)
class AuctionResult:
    stop_out_rate_ppm: int | None
    total_awarded_cents: int
    proration: int
    award_count: int
    bidder_count: int
    valid_bid_count: int
    valid_bid_cents: int


@dataclass(frozen=True)
class SealedAuction:
    id: bytes
    summary: AuctionSummary
    terms: Terms
    sealing_key: bytes
    opening_key: bytes | None
    phase: int
    result: AuctionResult | None
    void_reason: int | None


@dataclass(frozen=True)
class BidContent:
    amount_cents: int
    rate_ppm: int | None


@dataclass(frozen=True)
class Award:
    amount_cents: int
    rate_ppm: int


@dataclass(frozen=True)
class BidOutcome:
    bid_id: int
    version: int
    content: BidContent | None
    status: int
    award: Award | None


@dataclass(frozen=True)
class Settlement:
    auction_id: bytes
    bidder: bytes
    funds_cents: int | None
    credit_cents: int | None
    exposure_cents: int | None
    bids: tuple[BidOutcome, ...]
    first_loan_index: int


@dataclass(frozen=True, order=True)
class LoanId:
    auction_id: bytes
    index: int


@dataclass(frozen=True)
class Loan:
    id: LoanId
    lender: bytes
    borrower: bytes
    status: int
    rate_ppm: int
    is_basis_365: bool
    start_ms: int
    maturity_ms: int
    original_principal_cents: int
    principal_cents: int
    interest_cents: int
    accrued_until_ms: int


def share_tag(first: bytes, second: bytes) -> bytes:
    """Join two encodings, whose tags become bits 0 and 1 of one byte."""
    return bytes([first[0] | second[0] << 1]) + first[1:] + second[1:]


def encode_terms(terms: Terms) -> bytes:
    encoding = struct.pack("<QQI", terms.offering_cents, terms.lot_cents, terms.rate_tick_ppm)
    encoding += bytes([terms.is_auctioneer_lending, terms.is_multiple_pricing, terms.proration])
    encoding += share_tag(
        encode_option(terms.reserve_rate_ppm, "i"), bytes([terms.accepts_any_rate])
    )
    encoding += encode_option(terms.award_cap_cents, "Q")
    encoding += share_tag(
        encode_option(terms.noncompetitive_limit_cents, "Q"),
        encode_option(terms.noncompetitive_total_cents, "Q"),
    )
    encoding += struct.pack("<IQQ", terms.max_bids_per_bidder, terms.open_ms, terms.cutoff_ms)
    encoding += struct.pack("<Q?", terms.maturity_ms, terms.is_basis_365)
    encoding += share_tag(
        encode_option(terms.bidder_list, "I"),
        share_tag(
            b"\1" + terms.refinances if terms.refinances else b"\0",
            b"\1" + encode_bytes(terms.reference) if terms.reference else b"\0",
        ),
    )
    encoding += bytes([terms.outage_rule])
    if terms.outage_rule >= OutageRule.EXTEND:
        encoding += encode_integer(terms.extension_ms, 8)
    if terms.outage_rule == OutageRule.EXTEND_THEN_CLOSE:
        encoding += struct.pack("<I?", terms.max_extension_count, terms.extends_degraded_close)
    return encoding + struct.pack("<QQ", terms.opening_timeout_ms, terms.overallotment_limit_cents)


def read_terms(reader: Reader) -> Terms:
    return Terms(
        offering_cents=reader.read_integer(8),
        lot_cents=reader.read_integer(8),
        rate_tick_ppm=reader.read_integer(4),
        is_auctioneer_lending=reader.read_bool(),
        is_multiple_pricing=reader.read_bool(),
        proration=reader.read_integer(1),
        reserve_rate_ppm=reader.read_fields("i")[0]
        if (tags := reader.read_shared_tag())[0]
        else None,
        accepts_any_rate=tags[1],
        award_cap_cents=reader.read_option("Q"),
        noncompetitive_limit_cents=reader.read_integer(8)
        if (tags := reader.read_shared_tag())[0]
        else None,
        noncompetitive_total_cents=reader.read_integer(8) if tags[1] else None,
        max_bids_per_bidder=reader.read_integer(4),
        open_ms=reader.read_integer(8),
        cutoff_ms=reader.read_integer(8),
        maturity_ms=reader.read_integer(8),
        is_basis_365=reader.read_bool(),
        bidder_list=reader.read_integer(4) if (tags := reader.read_shared_tag(3))[0] else None,
        refinances=reader.read_array(32) if tags[1] else None,
        reference=reader.read_bytes() if tags[2] else None,
        outage_rule=(outage_rule := reader.read_integer(1)),
        extension_ms=reader.read_integer(8) if outage_rule >= OutageRule.EXTEND else 0,
        max_extension_count=reader.read_integer(4) if outage_rule > OutageRule.EXTEND else 0,
        extends_degraded_close=outage_rule > OutageRule.EXTEND and reader.read_bool(),
        opening_timeout_ms=reader.read_integer(8),
        overallotment_limit_cents=reader.read_integer(8),
    )


def read_auction_summary(reader: Reader) -> tuple[bytes, AuctionSummary]:
    auction_id = reader.read_array(32)
    reader.read_array(32 + 8 + 8)  # auctioneer, open_ms, cutoff_ms
    bid_count, event_count = reader.read_integer(4), reader.read_integer(8)
    events_hash = reader.read_array(32)
    _, has_close_status = reader.read_shared_tag()  # is_cutoff_close_observed
    close_status = reader.read_integer(1) if has_close_status else None
    closing_height = None
    has_closing, has_unconfirmed, has_overloaded = reader.read_shared_tag(3)
    if has_closing:
        closing_height = reader.read_integer(8)
        reader.read_array(8)  # last_close_ms
    unconfirmed = read_mask(reader) if has_unconfirmed else frozenset()
    overloaded = read_mask(reader) if has_overloaded else frozenset()
    return auction_id, AuctionSummary(
        bid_count, event_count, events_hash, close_status, closing_height, unconfirmed, overloaded
    )


def read_sealed_auction(reader: Reader) -> SealedAuction:
    auction_id, summary = read_auction_summary(reader)
    terms, sealing_key = read_terms(reader), reader.read_array(48)
    opening_key = reader.read_array(96) if reader.read_shared_tag(3)[0] else None
    phase, result, reason = reader.read_integer(1), None, None
    if phase > Phase.VOIDED:
        raise FormatError(f"unknown auction phase {phase}")
    if phase >= Phase.SETTLED:
        reader.read_array(8 + 8)  # height, time_ms
    if phase == Phase.SETTLED:
        result = AuctionResult(reader.read_option("i"), *reader.read_fields("QBIIIQ"))
    elif phase == Phase.VOIDED:
        reason = reader.read_integer(1)
    reader.read_array(4 + 8)  # extension_count, last_activity_height
    return SealedAuction(
        auction_id, summary, terms, sealing_key, opening_key, phase, result, reason
    )


def encode_plaintext(content: BidContent) -> bytes:
    encoding = encode_integer(content.amount_cents, 8) + encode_option(content.rate_ppm, "i")
    return encoding.ljust(PLAINTEXT_BYTES, b"\0")


def read_bid_content(reader: Reader) -> BidContent:
    return BidContent(reader.read_integer(8), reader.read_option("i"))


def read_bid_outcome(reader: Reader) -> BidOutcome:
    return BidOutcome(
        bid_id=reader.read_integer(4),
        version=reader.read_integer(4),
        content=read_bid_content(reader) if reader.read_bool() else None,
        status=reader.read_integer(1),
        award=Award(*reader.read_fields("Qi")) if reader.read_bool() else None,
    )


def read_settlement(reader: Reader) -> Settlement:
    return Settlement(
        auction_id=reader.read_array(32),
        bidder=reader.read_array(32),
        funds_cents=reader.read_option("Q"),
        credit_cents=reader.read_integer(8) if (tags := reader.read_shared_tag())[0] else None,
        exposure_cents=reader.read_integer(8) if tags[1] else None,
        bids=reader.read_list(read_bid_outcome),
        first_loan_index=reader.read_integer(4),
    )


def encode_loan_id(loan_id: LoanId) -> bytes:
    return loan_id.auction_id + encode_integer(loan_id.index, 4)


def read_loan_id(reader: Reader) -> LoanId:
    return LoanId(reader.read_array(32), reader.read_integer(4))


def read_loan(reader: Reader) -> Loan:
    return Loan(read_loan_id(reader), *reader.read_fields("32s32sBi?QQQQqQ"))
