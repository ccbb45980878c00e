"""Accounts' keys and the money supply. docs/accounts.md defines them."""

from dataclasses import dataclass

from .codec import U8, U64, Bytes32


@dataclass(frozen=True, kw_only=True)
class Scopes:
    """A daily limit permits transfers. Empty `counterparties` permit all."""

    bid: bool = False
    auction: bool = False
    repay: bool = False
    read: bool = False
    daily_transfer_limit_cents: U64 | None = None
    counterparties: tuple[Bytes32, ...] = ()


@dataclass(frozen=True)
class AccountKey:
    """`scopes` is `None` for an owner key."""

    public_key: Bytes32
    scopes: Scopes | None


@dataclass(frozen=True)
class PendingRecovery:
    public_key: Bytes32
    effective_ms: U64


@dataclass(frozen=True)
class AccountProfile:
    name: str
    keys: tuple[AccountKey, ...]
    threshold: U8
    is_frozen: bool
    pending_recovery: PendingRecovery | None


@dataclass(frozen=True)
class MoneySupply:
    total_cents: U64
    genesis_cents: U64
    issued_cents: U64
    redeemed_cents: U64
