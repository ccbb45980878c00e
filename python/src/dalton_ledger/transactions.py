"""Signed transactions."""

import secrets
from dataclasses import dataclass, field
from typing import Self

from . import _native
from .codec import U8, U64, Bytes16, Bytes32, decode, encode
from .crypto import TRANSACTION_DOMAIN, PrivateKey, compute_hash, verify_signature
from .errors import FormatError, VerificationError
from .operations import Operation, RegisterAccount, SetCreditLimits, SubmitBid, Transfer

SIGNATURE_BYTES = 64
MAX_MEMO_BYTES = 4096
MAX_PAYLOAD_BYTES = 8192
MAX_CREDIT_LIMIT_COUNT = 400


@dataclass(frozen=True)
class TransactionBody:
    version: U8
    chain_id: Bytes32
    sender: Bytes32
    nonce: Bytes16
    expiry_ms: U64
    operation: Operation

    def compute_id(self, encoding: bytes) -> bytes:
        return self.expiry_ms.to_bytes(8, "big") + compute_hash(encoding)


@dataclass(frozen=True)
class Transaction:
    """A well-formed, validly signed transaction. Store `encoding` to submit it after a restart."""

    id: bytes
    body: TransactionBody
    encoding: bytes = field(repr=False)

    @classmethod
    def sign(cls, key: PrivateKey, chain_id: bytes, operation: Operation, expiry_ms: int) -> Self:
        """Needs no connection. Each call has a new nonce, and so makes another transaction."""
        nonce = secrets.token_bytes(16)
        body = TransactionBody(1, chain_id, key.public_key, nonce, expiry_ms, operation)
        return cls.sign_body(key, body)

    @classmethod
    def sign_body(cls, key: PrivateKey, body: TransactionBody) -> Self:
        """`key` must be that of `body.sender`. Equal bodies give the same transaction."""
        if body.sender != key.public_key:
            raise FormatError(f"key is not that of sender {body.sender.hex()}")
        data = encode(body)
        check_limits(body.operation)
        check_new_keys(body.operation)
        return cls(body.compute_id(data), body, data + key.sign_data(TRANSACTION_DOMAIN, data))

    @classmethod
    def from_bytes(cls, encoding: bytes) -> Self:
        """Decodes a transaction and verifies its signature."""
        data, signature = encoding[:-SIGNATURE_BYTES], encoding[-SIGNATURE_BYTES:]
        body = decode(TransactionBody, data)
        if body.version != 1:
            raise FormatError(f"transaction version is {body.version}, expected 1")
        check_limits(body.operation)
        if not verify_signature(body.sender, TRANSACTION_DOMAIN, data, signature):
            raise VerificationError(f"the signature of sender {body.sender.hex()} is invalid")
        return cls(body.compute_id(data), body, encoding)


def check_new_keys(operation: Operation) -> None:
    match operation:
        case RegisterAccount():
            keys = [operation.public_key]
        case SetCreditLimits():
            keys = [limit.bidder for limit in operation.limits if limit.limit_cents]
        case _:
            return
    for key in keys:
        if message := _native.find_key_error(key):
            raise FormatError(message)


def check_limits(operation: Operation) -> None:
    match operation:
        case Transfer():
            name, length, limit = "memo", len(operation.memo), MAX_MEMO_BYTES
        case SubmitBid():
            name, length, limit = "payload", len(operation.payload), MAX_PAYLOAD_BYTES
        case SetCreditLimits():
            name, length, limit = "limits", len(operation.limits), MAX_CREDIT_LIMIT_COUNT
        case _:
            return
    if length > limit:
        raise FormatError(f"{name} has length {length}, above the limit of {limit}")
