"""Signed transactions."""

import secrets
import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any, Self

from . import _native
from .codec import U8, U64, Bytes16, Bytes32, format_json, parse_json
from .crypto import PrivateKey
from .operations import Operation


@dataclass(frozen=True)
class TransactionBody:
    version: U8
    chain_id: Bytes32
    sender: Bytes32
    nonce: Bytes16
    expiry_ms: U64
    operation: Operation


@dataclass(frozen=True, eq=False)
class Transaction:
    """A well-formed, validly signed transaction. Store `encoding` to submit it after a restart."""

    id: bytes
    body: TransactionBody
    encoding: bytes = field(repr=False)

    @classmethod
    def sign(cls, key: PrivateKey, chain_id: bytes, operation: Operation, expiry_ms: int) -> Self:
        """Needs no connection. Each call has a new nonce, and so makes another transaction."""
        nonce = secrets.token_bytes(16)
        version = 1 if key.account == key.public_key else 2
        body = TransactionBody(version, chain_id, key.account, nonce, expiry_ms, operation)
        return cls.sign_body(key, body)

    @classmethod
    def sign_body(cls, key: PrivateKey, body: TransactionBody) -> Self:
        """`key` must act for `body.sender`. Equal bodies give the same transaction."""
        transaction_id, encoding = key._key.sign_body(format_json(body))
        return cls(transaction_id, body, encoding)

    @classmethod
    def from_bytes(cls, encoding: bytes) -> Self:
        """Decodes a transaction and verifies its signature."""
        encoding = bytes(memoryview(encoding))
        transaction_id, body = _native.decode_transaction(encoding)
        return cls(transaction_id, parse_json(TransactionBody, body), encoding)

    def __eq__(self, other: object) -> bool:
        return self.encoding == other.encoding if isinstance(other, Transaction) else NotImplemented

    def __hash__(self) -> int:
        return hash(self.encoding)


class DeferredTransaction(Transaction):
    """Signed exactly once, when a field is first read. Its lifetime starts then."""

    _sign_transaction: Callable[[], Transaction]
    _lock: threading.Lock

    def __init__(self, sign_transaction: Callable[[], Transaction]) -> None:
        vars(self).update(_sign_transaction=sign_transaction, _lock=threading.Lock())

    def __getattr__(self, name: str) -> Any:
        if name not in self.__dataclass_fields__:
            raise AttributeError(name)
        with self._lock:
            if name not in vars(self):
                vars(self).update(vars(self._sign_transaction()), _sign_transaction=None)
        return vars(self)[name]

    def __repr__(self) -> str:
        return super().__repr__() if "id" in vars(self) else "DeferredTransaction(not signed yet)"

    def __reduce__(self) -> tuple[Any, ...]:
        return Transaction, (self.id, self.body, self.encoding)
