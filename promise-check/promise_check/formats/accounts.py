"""The operations on keys, freezes and the money supply."""

from dataclasses import dataclass

from .borsh import FormatError, Reader, encode_bytes, encode_integer, require_condition

# Scopes that permit only transfers, around the daily limit.
SCOPES_PREFIX, SCOPES_SUFFIX = bytes(4) + b"\1", bytes(4)


@dataclass(frozen=True)
class KeyAddition:
    """A `daily_limit_cents` of None adds an owner key, and any other a key for transfers."""

    public_key: bytes
    daily_limit_cents: int | None = None


@dataclass(frozen=True)
class KeyRemoval:
    public_key: bytes


@dataclass(frozen=True)
class Threshold:
    threshold: int


@dataclass(frozen=True)
class Freeze:
    account: bytes


@dataclass(frozen=True)
class Unfreeze:
    account: bytes
    cancels_recovery: bool = False


@dataclass(frozen=True)
class Recovery:
    account: bytes
    public_key: bytes


@dataclass(frozen=True)
class Issue:
    recipient: bytes
    amount_cents: int
    reference: bytes


AccountOperation = KeyAddition | KeyRemoval | Threshold | Freeze | Unfreeze | Recovery | Issue


def encode_account_operation(operation: AccountOperation) -> bytes:
    match operation:
        case KeyAddition(public_key, limit_cents):
            if limit_cents is None:
                return bytes([20]) + public_key + b"\0"
            scopes = SCOPES_PREFIX + encode_integer(limit_cents, 8) + SCOPES_SUFFIX
            return bytes([20]) + public_key + b"\1" + scopes
        case KeyRemoval(public_key):
            return bytes([21]) + public_key
        case Threshold(threshold):
            return bytes([23, threshold])
        case Freeze(account):
            return bytes([24]) + account
        case Unfreeze(account, cancels_recovery):
            return bytes([25]) + account + bytes([cancels_recovery])
        case Recovery(account, public_key):
            return bytes([28]) + account + public_key
        case Issue(recipient, amount_cents, reference):
            return (
                bytes([29]) + recipient + encode_integer(amount_cents, 8) + encode_bytes(reference)
            )


def read_account_operation(tag: int, reader: Reader) -> AccountOperation:
    match tag:
        case 20:
            public_key = reader.read_array(32)
            if not reader.read_bool():
                return KeyAddition(public_key)
            prefix, limit_cents, suffix = reader.read_fields("5sQ4s")
            require_condition((prefix, suffix) == (SCOPES_PREFIX, SCOPES_SUFFIX), "unknown scopes")
            return KeyAddition(public_key, limit_cents)
        case 21:
            return KeyRemoval(reader.read_array(32))
        case 23:
            return Threshold(reader.read_integer(1))
        case 24:
            return Freeze(reader.read_array(32))
        case 25:
            return Unfreeze(reader.read_array(32), reader.read_bool())
        case 28:
            return Recovery(reader.read_array(32), reader.read_array(32))
        case 29:
            return Issue(reader.read_array(32), reader.read_integer(8), reader.read_bytes())
    raise FormatError(f"unknown operation tag {tag}")
