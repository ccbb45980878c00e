"""The certificates of docs/formats.md. They prove nothing until a `Verifier` has accepted them."""

from dataclasses import dataclass

from .chain import CertifiedHeader, ConfigurationProof
from .codec import U8, U32, Bytes32, Bytes40
from .events import LedgerEvent
from .results import TransactionResult as TransactionResult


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
