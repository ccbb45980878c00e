"""The replies of docs/http.md, as far as the client reads them. None is verified yet."""

from dataclasses import dataclass
from typing import ClassVar

from .certificates import (
    BlockEntry,
    EventCertificate,
    EventProof,
    InclusionProof,
    TransactionCertificate,
)
from .chain import BlockHeader, CertifiedHeader, ConfigurationProof
from .codec import U16, U32, U64, Bytes32, Bytes64
from .transactions import TransactionBody


@dataclass(frozen=True)
class Failure:
    code: str
    message: str


@dataclass(frozen=True)
class FailureReply:
    error: Failure


@dataclass(frozen=True)
class StatusReply:
    chain_id: Bytes32
    validator: U16
    configuration_number: U64
    cluster_time_ms: U64
    committed_time_ms: U64
    is_available: bool


@dataclass(frozen=True)
class ConfigurationsReply:
    configurations: tuple[ConfigurationProof, ...]


@dataclass(frozen=True)
class SignedReply:
    validator: U16
    signature: Bytes64
    configuration_number: U64


@dataclass(frozen=True)
class EventReply:
    certificate: EventCertificate | None


@dataclass(frozen=True)
class BlockReply:
    configuration_number: U64
    block: CertifiedHeader
    entries: tuple[BlockEntry, ...] | None
    events: tuple[EventProof, ...] | None


@dataclass(frozen=True)
class BlockAtReply:
    configuration_number: U64
    parent: BlockHeader
    block: CertifiedHeader


@dataclass(frozen=True)
class SignedBody:
    body: TransactionBody


@dataclass(frozen=True)
class ProvenTransaction:
    transaction: SignedBody


@dataclass(frozen=True)
class CommittedReply:
    KIND_FIELD: ClassVar = "status"
    KIND: ClassVar = "committed"
    certificate: TransactionCertificate


@dataclass(frozen=True)
class PendingReply:
    KIND_FIELD: ClassVar = "status"
    KIND: ClassVar = "pending"


@dataclass(frozen=True)
class ExpiredReply:
    KIND_FIELD: ClassVar = "status"
    KIND: ClassVar = "expired"


@dataclass(frozen=True)
class IncludedReply:
    KIND_FIELD: ClassVar = "status"
    KIND: ClassVar = "committed"
    block_index: U32
    inclusion: InclusionProof


@dataclass(frozen=True)
class FailedReply:
    KIND_FIELD: ClassVar = "status"
    KIND: ClassVar = "failed"
    error: Failure


@dataclass(frozen=True)
class SubmissionsReply:
    configurations: tuple[ConfigurationProof, ...]
    blocks: tuple[CertifiedHeader, ...]
    outcomes: tuple[IncludedReply | PendingReply | FailedReply, ...]


TransactionReply = CommittedReply | PendingReply | ExpiredReply
