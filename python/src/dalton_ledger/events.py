"""The ledger events of docs/formats.md."""

from dataclasses import dataclass
from typing import ClassVar

from .auctions import BidderSettlement, SealedAuction
from .codec import U16, U32, U64, Bytes32, Bytes40
from .loans import Loan
from .results import TransactionResult


@dataclass(frozen=True)
class AuctionActivity:
    KIND: ClassVar = "auction_activity"
    auction_id: Bytes32
    previous_height: U64 | None
    new_event_count: U32


@dataclass(frozen=True)
class AuctionCreated:
    KIND: ClassVar = "auction_created"
    auction: SealedAuction


@dataclass(frozen=True)
class AuctionExtended:
    KIND: ClassVar = "auction_extended"
    auction: SealedAuction


@dataclass(frozen=True)
class AuctionClosed:
    KIND: ClassVar = "auction_closed"
    auction: SealedAuction


@dataclass(frozen=True)
class BidderSettled:
    KIND: ClassVar = "bidder_settled"
    settlement: BidderSettlement


@dataclass(frozen=True)
class AuctionFinished:
    KIND: ClassVar = "auction_finished"
    auction: SealedAuction


@dataclass(frozen=True)
class LoanPayment:
    KIND: ClassVar = "loan_payment"
    loan: Loan
    principal_cents: U64
    paid_cents: U64


@dataclass(frozen=True)
class LoanDefaulted:
    KIND: ClassVar = "loan_defaulted"
    loan: Loan


@dataclass(frozen=True)
class LoanWrittenOff:
    KIND: ClassVar = "loan_written_off"
    loan: Loan


@dataclass(frozen=True)
class BondRefunded:
    KIND: ClassVar = "bond_refunded"
    validator: U16
    recipient: Bytes32
    amount_cents: U64


@dataclass(frozen=True)
class BidRevocation:
    auction_id: Bytes32
    bidder: Bytes32
    event_count: U64
    bid_ids: tuple[U32, ...]
    has_ladder: bool = False


@dataclass(frozen=True)
class BidsRevoked:
    KIND: ClassVar = "bids_revoked"
    revocation: BidRevocation


@dataclass(frozen=True)
class SkippedLadder:
    """`cause` is the result of a transaction with only this ladder."""

    auction_id: Bytes32
    cause: TransactionResult


@dataclass(frozen=True)
class SkippedLadders:
    bidder: Bytes32
    transaction_id: Bytes40
    ladders: tuple[SkippedLadder, ...]


@dataclass(frozen=True)
class LaddersSkipped:
    KIND: ClassVar = "ladders_skipped"
    skipped: SkippedLadders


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
    | BidsRevoked
    | LaddersSkipped
)
