"""The operations on keys, roles, freezes and the money supply."""

import struct
from dataclasses import astuple, dataclass
from enum import IntFlag

from .borsh import FormatError, Reader, encode_bytes, encode_integer, encode_list, encode_option


class Roles(IntFlag):
    """The two bytes of the encoding, as one little-endian integer."""

    NONE = 0
    OPERATOR = 1
    ISSUER = 2
    RECOVERY = 4
    AUDITOR = 8
    AUCTIONEER = 256


@dataclass(frozen=True)
class Scopes:
    bid: bool = False
    auction: bool = False
    repay: bool = False
    read: bool = False
    daily_limit_cents: int | None = None
    counterparties: tuple[bytes, ...] = ()


@dataclass(frozen=True)
class KeyAddition:
    """`scopes` of None adds an owner key."""

    public_key: bytes
    scopes: Scopes | None = None


@dataclass(frozen=True)
class KeyRemoval:
    public_key: bytes


@dataclass(frozen=True)
class KeyRotation:
    old_key: bytes
    new_key: bytes


@dataclass(frozen=True)
class Threshold:
    threshold: int


@dataclass(frozen=True)
class KeyLimits:
    """The defaults are those of a scoped key."""

    max_total_cents: int | None = None
    min_lending_rate_ppm: int = -50_000
    max_borrowing_rate_ppm: int = 1_000_000
    max_term_ms: int = 366 * 86_400_000
    accepts_any_rate: bool = False


@dataclass(frozen=True)
class LimitChange:
    """Each entry has a key or an auctioneer, and its limits or None."""

    keys: tuple[tuple[bytes, KeyLimits | None], ...] = ()
    exposures: tuple[tuple[bytes, int | None], ...] = ()


@dataclass(frozen=True)
class Freeze:
    account: bytes


@dataclass(frozen=True)
class Unfreeze:
    account: bytes
    cancels_recovery: bool = False


@dataclass(frozen=True)
class RoleChange:
    account: bytes
    roles: Roles


@dataclass(frozen=True)
class Naming:
    account: bytes
    name: bytes


@dataclass(frozen=True)
class Recovery:
    account: bytes
    public_key: bytes


@dataclass(frozen=True)
class Issue:
    recipient: bytes
    amount_cents: int
    reference: bytes


@dataclass(frozen=True)
class Redemption:
    amount_cents: int
    reference: bytes


KeyOperation = KeyAddition | KeyRemoval | KeyRotation | Threshold | LimitChange
Control = Freeze | Unfreeze | RoleChange | Naming | Recovery
AccountOperation = KeyOperation | Control | Issue | Redemption


def encode_scopes(scopes: Scopes) -> bytes:
    flags = struct.pack("4?", scopes.bid, scopes.auction, scopes.repay, scopes.read)
    limit = encode_option(scopes.daily_limit_cents, "Q")
    return flags + limit + encode_list(list(scopes.counterparties))


def read_scopes(reader: Reader) -> Scopes:
    bid, auction, repay, read = reader.read_fields("4?")
    limit_cents = reader.read_option("Q")
    counterparties = reader.read_list(lambda item: item.read_array(32))
    return Scopes(bid, auction, repay, read, limit_cents, counterparties)


def encode_key_limits(limits: KeyLimits | None) -> bytes:
    if limits is None:
        return b"\0"
    total_cents, *bounds = astuple(limits)
    return b"\1" + encode_option(total_cents, "Q") + struct.pack("<iiQ?", *bounds)


def read_key_limits(reader: Reader) -> KeyLimits | None:
    if not reader.read_bool():
        return None
    return KeyLimits(reader.read_option("Q"), *reader.read_fields("iiQ?"))


def encode_account_operation(operation: AccountOperation) -> bytes:
    match operation:
        case KeyAddition(public_key, scopes):
            return bytes([20]) + public_key + (b"\1" + encode_scopes(scopes) if scopes else b"\0")
        case KeyRemoval(public_key):
            return bytes([21]) + public_key
        case KeyRotation(old_key, new_key):
            return bytes([22]) + old_key + new_key
        case Threshold(threshold):
            return bytes([23, threshold])
        case LimitChange(keys, exposures):
            return (
                bytes([36])
                + encode_list([key + encode_key_limits(limits) for key, limits in keys])
                + encode_list([key + encode_option(cents, "Q") for key, cents in exposures])
            )
        case Freeze(account):
            return bytes([24]) + account
        case Unfreeze(account, cancels_recovery):
            return bytes([25]) + account + bytes([cancels_recovery])
        case RoleChange(account, roles):
            return bytes([26]) + account + encode_integer(roles, 2)
        case Naming(account, name):
            return bytes([27]) + account + encode_bytes(name)
        case Recovery(account, public_key):
            return bytes([28]) + account + public_key
        case Issue(recipient, amount_cents, reference):
            return (
                bytes([29]) + recipient + encode_integer(amount_cents, 8) + encode_bytes(reference)
            )
        case Redemption(amount_cents, reference):
            return bytes([30]) + encode_integer(amount_cents, 8) + encode_bytes(reference)


def read_account_operation(tag: int, reader: Reader) -> AccountOperation:
    match tag:
        case 20:
            public_key = reader.read_array(32)
            return KeyAddition(public_key, read_scopes(reader) if reader.read_bool() else None)
        case 21:
            return KeyRemoval(reader.read_array(32))
        case 22:
            return KeyRotation(reader.read_array(32), reader.read_array(32))
        case 23:
            return Threshold(reader.read_integer(1))
        case 24:
            return Freeze(reader.read_array(32))
        case 25:
            return Unfreeze(reader.read_array(32), reader.read_bool())
        case 26:
            return RoleChange(reader.read_array(32), Roles(reader.read_integer(2)))
        case 27:
            return Naming(reader.read_array(32), reader.read_bytes())
        case 28:
            return Recovery(reader.read_array(32), reader.read_array(32))
        case 29:
            return Issue(reader.read_array(32), reader.read_integer(8), reader.read_bytes())
        case 30:
            return Redemption(reader.read_integer(8), reader.read_bytes())
        case 36:
            return LimitChange(
                reader.read_list(lambda item: (item.read_array(32), read_key_limits(item))),
                reader.read_list(lambda item: (item.read_array(32), item.read_option("Q"))),
            )
    raise FormatError(f"unknown operation tag {tag}")
