"""Auctions and settlements. docs/auction-rules.md defines each term."""

from dataclasses import dataclass, field
from typing import ClassVar, Literal

from .codec import I32, U32, U64, Bytes32, Bytes48, Bytes96, ValidatorMask
from .loans import DayCountBasis, LoanId

Proration = Literal["largest_remainder", "round_up", "nearest_lot"]
CloseStatus = Literal["complete", "degraded", "missed", "partial"]
BidStatus = Literal[
    "valid",
    "duplicate",
    "before_open",
    "late",
    "stale_version",
    "withdrawal_applied",
    "superseded",
    "withdrawn",
    "malformed_payload",
    "invalid_amount",
    "invalid_rate_tick",
    "outside_reserve_rate",
    "noncompetitive_limit_exceeded",
    "bid_count_exceeded",
    "insufficient_funds",
    "credit_limit_exceeded",
    "key_term_limit_exceeded",
    "key_rate_limit_exceeded",
    "key_total_limit_exceeded",
    "exposure_limit_exceeded",
    "rejected",
    "revoked",
]


@dataclass(frozen=True, kw_only=True)
class ClearingTerms:
    """A new auction needs `reserve_rate_ppm`, or `accepts_any_rate` to state that it has none."""

    offering_cents: U64
    lot_cents: U64 = 10_000
    rate_tick_ppm: U32 = 10
    direction: Literal["lowest_rate_first", "highest_rate_first"]
    pricing: Literal["uniform", "multiple"] = "uniform"
    proration: Proration = "largest_remainder"
    reserve_rate_ppm: I32 | None = None
    accepts_any_rate: bool = False
    award_cap_cents: U64 | None = None
    noncompetitive_limit_cents: U64 | None = None
    noncompetitive_total_cents: U64 | None = None
    max_bids_per_bidder: U32 = 10
    open_ms: U64 = 0
    cutoff_ms: U64


@dataclass(frozen=True)
class CloseOnOutage:
    KIND: ClassVar = "close"


@dataclass(frozen=True)
class VoidOnOutage:
    KIND: ClassVar = "void"


@dataclass(frozen=True)
class ExtendOnOutage:
    KIND: ClassVar = "extend"
    extension_ms: U64


@dataclass(frozen=True)
class ExtendThenCloseOnOutage:
    KIND: ClassVar = "extend_then_close"
    extension_ms: U64 = 30_000
    max_extension_count: U32 = 2
    extends_degraded_close: bool = False


OutageRule = CloseOnOutage | VoidOnOutage | ExtendOnOutage | ExtendThenCloseOnOutage


@dataclass(frozen=True, kw_only=True)
class AuctionTerms:
    clearing: ClearingTerms
    maturity_ms: U64
    day_count_basis: DayCountBasis = 360
    bidder_list: U32 | None = None
    outage_rule: OutageRule = ExtendThenCloseOnOutage()
    opening_timeout_ms: U64 = 60_000
    overallotment_limit_cents: U64 = 0
    refinances: Bytes32 | None = None
    reference: str | None = None


@dataclass(frozen=True)
class AuctionClosing:
    height: U64
    last_close_ms: U64


@dataclass(frozen=True)
class AuctionSummary:
    id: Bytes32
    auctioneer: Bytes32
    open_ms: U64
    cutoff_ms: U64
    bid_count: U32
    event_count: U64
    events_hash: Bytes32
    is_cutoff_close_observed: bool
    close_status: CloseStatus | None = field(default=None, kw_only=True)
    closing: AuctionClosing | None
    unconfirmed_validators: ValidatorMask | None = field(default=None, kw_only=True)
    overloaded_validators: ValidatorMask | None = field(default=None, kw_only=True)


@dataclass(frozen=True)
class AuctionResult:
    stop_out_rate_ppm: I32 | None
    total_awarded_cents: U64
    proration: Proration
    award_count: U32
    bidder_count: U32
    valid_bid_count: U32
    valid_bid_cents: U64


@dataclass(frozen=True)
class Open:
    KIND: ClassVar = "open"


@dataclass(frozen=True)
class Closed:
    KIND: ClassVar = "closed"


@dataclass(frozen=True)
class Opening:
    KIND: ClassVar = "opening"


@dataclass(frozen=True)
class Settled:
    KIND: ClassVar = "settled"
    height: U64
    time_ms: U64
    result: AuctionResult


@dataclass(frozen=True)
class Voided:
    KIND: ClassVar = "voided"
    height: U64
    time_ms: U64
    reason: Literal[
        "missed_cutoff_close",
        "opening_timeout",
        "auctioneer_in_arrears",
        "cancelled",
        "shares_lost",
    ]


@dataclass(frozen=True)
class SealedAuction:
    summary: AuctionSummary
    terms: AuctionTerms
    sealing_key: Bytes48
    opening_key: Bytes96 | None
    has_rules_version_2: bool = field(default=False, kw_only=True)
    has_rules_version_6: bool = field(default=False, kw_only=True)
    phase: Open | Closed | Opening | Settled | Voided
    extension_count: U32
    last_activity_height: U64


@dataclass(frozen=True)
class BidContent:
    amount_cents: U64
    rate_ppm: I32 | None


@dataclass(frozen=True)
class Award:
    amount_cents: U64
    rate_ppm: I32


@dataclass(frozen=True)
class BidOutcome:
    bid_id: U32
    version: U32
    content: BidContent | None
    status: BidStatus
    award: Award | None


@dataclass(frozen=True)
class BidderLimits:
    funds_cents: U64 | None
    credit_cents: U64 | None
    exposure_cents: U64 | None = None


@dataclass(frozen=True)
class BidderSettlement:
    auction_id: Bytes32
    bidder: Bytes32
    limits: BidderLimits
    bids: tuple[BidOutcome, ...]
    first_loan_index: U32

    def list_awards(self) -> list[tuple[LoanId, Award]]:
        """Returns each award with the id of the loan that it became."""
        awards = enumerate((bid.award for bid in self.bids if bid.award), self.first_loan_index)
        return [(LoanId(self.auction_id, index), award) for index, award in awards]
