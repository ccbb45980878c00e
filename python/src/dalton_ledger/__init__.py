"""A Dalton Ledger client that signs, seals bids, fails over and verifies certificates."""

from . import events, operations
from .accounts import AccountKey, AccountProfile, MoneySupply, Scopes
from .amounts import format_amount, parse_amount, parse_rate
from .auctions import (
    AuctionResult,
    AuctionTerms,
    Award,
    BidContent,
    BidderSettlement,
    BidOutcome,
    ClearingTerms,
    CloseOnOutage,
    ExtendOnOutage,
    ExtendThenCloseOnOutage,
    SealedAuction,
    Settled,
    Voided,
    VoidOnOutage,
)
from .bids import Bid, OpenBid
from .certificates import EventCertificate, TransactionCertificate
from .chain import Account, Genesis, Roles
from .client import Client
from .crypto import PrivateKey, format_address, parse_address
from .errors import (
    AccessError,
    DaltonError,
    FormatError,
    NotFoundError,
    UnavailableError,
    VerificationError,
)
from .files import (
    Endpoint,
    load_endpoints,
    load_event_certificate,
    load_genesis,
    load_key,
    load_transaction_certificate,
    save_certificate,
    save_key,
)
from .history import Block, Certified
from .ladders import Ladder, LadderDraft, OwnBid
from .limits import AccountLimits, CreditUsage, KeyLimits
from .loans import Loan, LoanId
from .outcomes import (
    Committed,
    Expired,
    Outcome,
    Pending,
    SkippedLaddersError,
    SubmissionInterrupt,
    TransactionError,
    Undetermined,
)
from .proposals import OperationFile
from .statements import AccountEntry, AccountStream, Statement, StatementLine
from .transactions import Transaction
from .verifier import Verifier

__all__ = [
    "AccessError",
    "Account",
    "AccountEntry",
    "AccountKey",
    "AccountLimits",
    "AccountProfile",
    "AccountStream",
    "AuctionResult",
    "AuctionTerms",
    "Award",
    "Bid",
    "BidContent",
    "BidOutcome",
    "BidderSettlement",
    "Block",
    "Certified",
    "ClearingTerms",
    "Client",
    "CloseOnOutage",
    "Committed",
    "CreditUsage",
    "DaltonError",
    "Endpoint",
    "EventCertificate",
    "Expired",
    "ExtendOnOutage",
    "ExtendThenCloseOnOutage",
    "FormatError",
    "Genesis",
    "KeyLimits",
    "Ladder",
    "LadderDraft",
    "Loan",
    "LoanId",
    "MoneySupply",
    "NotFoundError",
    "OpenBid",
    "OperationFile",
    "Outcome",
    "OwnBid",
    "Pending",
    "PrivateKey",
    "Roles",
    "Scopes",
    "SealedAuction",
    "Settled",
    "SkippedLaddersError",
    "Statement",
    "StatementLine",
    "SubmissionInterrupt",
    "Transaction",
    "TransactionCertificate",
    "TransactionError",
    "UnavailableError",
    "Undetermined",
    "VerificationError",
    "Verifier",
    "VoidOnOutage",
    "Voided",
    "events",
    "format_address",
    "format_amount",
    "load_endpoints",
    "load_event_certificate",
    "load_genesis",
    "load_key",
    "load_transaction_certificate",
    "operations",
    "parse_address",
    "parse_amount",
    "parse_rate",
    "save_certificate",
    "save_key",
]
