"""The ledger events of docs/formats.md."""

from dataclasses import dataclass
from typing import ClassVar

from .auctions import BidderSettlement, SealedAuction
from .codec import U16, U32, U64, Bytes32
from .loans import Loan


@dataclass(frozen=True)
class AuctionActivity:
    TAG: ClassVar = 0
    KIND: ClassVar = "auction_activity"
    auction_id: Bytes32
    previous_height: U64 | None
    new_event_count: U32


@dataclass(frozen=True)
class AuctionCreated:
    TAG: ClassVar = 1
    KIND: ClassVar = "auction_created"
    auction: SealedAuction


@dataclass(frozen=True)
class AuctionExtended:
    TAG: ClassVar = 2
    KIND: ClassVar = "auction_extended"
    auction: SealedAuction


@dataclass(frozen=True)
class AuctionClosed:
    TAG: ClassVar = 3
    KIND: ClassVar = "auction_closed"
    auction: SealedAuction


@dataclass(frozen=True)
class BidderSettled:
    TAG: ClassVar = 4
    KIND: ClassVar = "bidder_settled"
    settlement: BidderSettlement


@dataclass(frozen=True)
class AuctionFinished:
    TAG: ClassVar = 5
    KIND: ClassVar = "auction_finished"
    auction: SealedAuction


@dataclass(frozen=True)
class LoanPayment:
    TAG: ClassVar = 6
    KIND: ClassVar = "loan_payment"
    loan: Loan
    principal_cents: U64
    paid_cents: U64


@dataclass(frozen=True)
class LoanDefaulted:
    TAG: ClassVar = 7
    KIND: ClassVar = "loan_defaulted"
    loan: Loan


@dataclass(frozen=True)
class LoanWrittenOff:
    TAG: ClassVar = 8
    KIND: ClassVar = "loan_written_off"
    loan: Loan


@dataclass(frozen=True)
class BondRefunded:
    TAG: ClassVar = 9
    KIND: ClassVar = "bond_refunded"
    validator: U16
    recipient: Bytes32
    amount_cents: U64


LedgerEvent = (
    AuctionActivity
    | AuctionCreated
    | AuctionExtended
    | AuctionClosed
    | BidderSettled
    | AuctionFinished
    | LoanPayment
    | LoanDefaulted
    | LoanWrittenOff
    | BondRefunded
)
