"""The certificates of docs/formats.md. They prove nothing until a `Verifier` has accepted them."""

from dataclasses import dataclass
from typing import Literal

from .chain import CertifiedHeader, ConfigurationProof
from .codec import U8, U32, Bytes32, Bytes40
from .events import LedgerEvent

TransactionResult = Literal[
    "applied",
    "bid_in_time",
    "bid_late",
    "bid_before_open",
    "stale_bid_version",
    "unknown_auction",
    "insufficient_funds",
    "unknown_recipient",
    "missing_role",
    "account_exists",
    "invalid_public_key",
    "invalid_auction_times",
    "cutoff_conflict",
    "limit_exceeded",
    "invalid_report",
    "invalid_evidence",
    "no_new_offence",
    "stale_configuration",
    "invalid_approvals",
    "invalid_configuration",
    "stale_key_generation_step",
    "withdrawal_applied",
    "invalid_auction_amounts",
    "auction_term_out_of_range",
    "unknown_bidder_list",
    "sealing_key_unavailable",
    "bidder_not_eligible",
    "opening_key_rejected",
    "unknown_loan",
    "loan_already_repaid",
    "invalid_repayment",
    "invalid_confirmation",
    "sealing_shares_in_use",
    "missing_reserve_rate",
    "withdrawal_before_bid",
    "loan_in_collection",
    "cutoff_too_near",
    "auction_already_cancelled",
    "controls_not_enabled",
    "key_exists",
    "unknown_key",
    "invalid_threshold",
    "transfer_limit_exceeded",
    "proposal_already_executed",
    "unknown_account",
    "last_operator",
    "account_not_frozen",
    "recovery_pending",
    "payment_already_applied",
    "market_halted",
    "market_not_halted",
    "auction_already_created",
    "invalid_refinancing",
    "release_not_staged",
    "reference_in_use",
]


@dataclass(frozen=True)
class BlockEntry:
    id: Bytes40
    result: TransactionResult


@dataclass(frozen=True)
class InclusionProof:
    index: U32
    entry: BlockEntry
    path: tuple[Bytes32, ...]


@dataclass(frozen=True)
class TransactionCertificate:
    version: U8
    configurations: tuple[ConfigurationProof, ...]
    block: CertifiedHeader
    inclusion: InclusionProof


@dataclass(frozen=True)
class EventCommitment:
    changes_hash: Bytes32
    event_count: U32
    events_root: Bytes32


@dataclass(frozen=True)
class EventProof:
    commitment: EventCommitment
    index: U32
    event: LedgerEvent
    path: tuple[Bytes32, ...]


@dataclass(frozen=True)
class EventCertificate:
    version: U8
    configurations: tuple[ConfigurationProof, ...]
    block: CertifiedHeader
    event_proof: EventProof
