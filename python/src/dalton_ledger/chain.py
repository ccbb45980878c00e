"""The genesis, configurations, headers and commit proofs of docs/formats.md."""

from dataclasses import dataclass
from typing import Literal

from .codec import U8, U16, U32, U64, Bytes32, Bytes64


@dataclass(frozen=True)
class Roles:
    operator: bool = False
    auctioneer: bool = False
    issuer: bool = False
    recovery: bool = False
    auditor: bool = False


@dataclass(frozen=True)
class Account:
    balance_cents: U64
    roles: Roles


@dataclass(frozen=True)
class Capacity:
    sustained_bytes_per_s: U64
    burst_bytes_per_s: U64


@dataclass(frozen=True)
class OperatorControls:
    recovery_delay_ms: U64


@dataclass(frozen=True)
class ParameterExtension:
    """The encoded parameters that a later release has added."""

    version: U8
    fields: bytes


@dataclass(frozen=True)
class Parameters:
    block_interval_ms: U64
    batch_quota_bytes: U32
    snapshot_interval_blocks: U64
    capacity: Capacity | None = None
    recovery_leaders: tuple[U16, ...] = ()
    operator_controls: OperatorControls | None = None
    release: str | None = None
    extension: ParameterExtension | None = None


@dataclass(frozen=True)
class StagedRelease:
    public_key: Bytes32
    release: str
    reported_ms: U64


@dataclass(frozen=True)
class ScheduledRelease:
    release: str
    earliest_ms: U64


@dataclass(frozen=True)
class UpgradeState:
    staged: tuple[StagedRelease, ...]
    scheduled: ScheduledRelease | None


@dataclass(frozen=True)
class GenesisValidator:
    name: str
    public_key: Bytes32
    stake: U64
    bond_cents: U64


@dataclass(frozen=True)
class GenesisAccount:
    public_key: Bytes32
    balance_cents: U64
    roles: Roles


@dataclass(frozen=True)
class AccountTable:
    digest: Bytes32


@dataclass(frozen=True)
class Addresses:
    peer: str
    client: str


@dataclass(frozen=True)
class ValidatorEntry:
    public_key: Bytes32
    stake: U64
    addresses: Addresses | None


@dataclass(frozen=True)
class Configuration:
    number: U64
    parameters: Parameters
    validators: tuple[ValidatorEntry | None, ...]


@dataclass(frozen=True)
class SnapshotId:
    height: U64
    digest: Bytes32


@dataclass(frozen=True)
class BlockHeader:
    version: U8
    epoch: U64
    height: U64
    parent_hash: Bytes32
    time_ms: U64
    time_votes_hash: Bytes32
    batches_hash: Bytes32
    transaction_count: U32
    transactions_root: Bytes32
    state_changes_hash: Bytes32
    snapshot: SnapshotId
    configuration_hash: Bytes32
    next_configuration_hash: Bytes32
    ends_epoch: bool


@dataclass(frozen=True)
class VoteTarget:
    epoch: U64
    view: U64
    height: U64
    header_hash: Bytes32


@dataclass(frozen=True)
class VoteSignature:
    validator: U16
    timestamp_ms: U64
    signature: Bytes64


@dataclass(frozen=True)
class QuorumCertificate:
    phase: Literal["prepare", "commit"]
    target: VoteTarget
    signers: tuple[VoteSignature, ...]


@dataclass(frozen=True)
class CommitProof:
    descendants: tuple[BlockHeader, ...]
    votes: QuorumCertificate


@dataclass(frozen=True)
class CertifiedHeader:
    header: BlockHeader
    proof: CommitProof


@dataclass(frozen=True)
class ConfigurationProof:
    block: CertifiedHeader
    configuration: Configuration


@dataclass(frozen=True)
class Genesis:
    version: U8
    chain_name: str
    time_ms: U64
    parameters: Parameters
    validators: tuple[GenesisValidator, ...]
    accounts: tuple[GenesisAccount, ...]
    account_table: AccountTable | None
    checkpoint: tuple[ConfigurationProof, ...] = ()
