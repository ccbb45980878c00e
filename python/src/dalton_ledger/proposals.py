"""Operations that an account's owners approve one by one, over up to a day."""

from dataclasses import dataclass
from typing import Self

from . import _native
from .codec import U8, U64, Bytes16, Bytes32, Bytes64, format_json, parse_json
from .crypto import PrivateKey
from .files import FilePath, load_file
from .operations import Operation


@dataclass(frozen=True)
class OperationProposal:
    chain_id: Bytes32
    account: Bytes32
    nonce: Bytes16
    expiry_ms: U64
    operation: Operation


@dataclass(frozen=True)
class KeySignature:
    public_key: Bytes32
    signature: Bytes64


@dataclass(frozen=True)
class OperationFile:
    """A proposal and its approvals so far, as `dalton transaction approve` stores them."""

    proposal: OperationProposal
    approvals: tuple[KeySignature, ...] = ()
    version: U8 = 1

    @classmethod
    def load(cls, path: FilePath) -> Self:
        return load_file(path, cls)

    def save(self, path: FilePath) -> None:
        _native.save_file("OperationFile", path, format_json(self))

    def with_approval(self, key: PrivateKey) -> Self:
        """Needs no connection. Check `proposal` first, which hides a bid's amount and rate."""
        return parse_json(type(self), key._key.add_approval(format_json(self)))
