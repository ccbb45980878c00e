"""Keys and domain-separated signatures."""

import copy
import secrets
from typing import Self

from . import _native
from .codec import Bytes32, check_value
from .errors import FormatError

TRANSACTION_DOMAIN = b"dalton/1/tx"
VOTE_DOMAIN = b"dalton/1/vote"
REPLY_DOMAIN = b"dalton/1/reply"


class PrivateKey:
    """An Ed25519 key, from its RFC 8032 `seed`. It acts for `account`, by default its own."""

    def __init__(self, seed: bytes) -> None:
        if len(seed) != 32:
            raise FormatError(f"seed has {len(seed)} bytes, expected 32")
        self._seed: bytes | None = seed
        self._key = _native.SigningKey(seed)
        self.public_key: bytes = self._key.get_public_key()
        self.account = self.public_key

    @classmethod
    def open_pkcs11(cls, uri: str) -> Self:
        """Returns a key that stays in a hardware security module."""
        key = cls.__new__(cls)
        key._seed, key._key = None, _native.SigningKey.open_pkcs11(uri)
        key.account = key.public_key = key._key.get_public_key()
        return key

    def with_account(self, account: bytes) -> Self:
        """Returns the same key as a signer for `account`."""
        key = copy.copy(self)
        key.account, key._key = account, self._key.with_account(check_value(account, Bytes32))
        return key

    @classmethod
    def generate(cls) -> Self:
        return cls(secrets.token_bytes(32))

    def get_seed(self) -> bytes:
        if self._seed is None:
            raise FormatError("a PKCS #11 key has no readable seed")
        return self._seed

    def sign_data(self, domain: bytes, data: bytes) -> bytes:
        return self._key.sign_data(domain, data)

    def __repr__(self) -> str:
        return f"PrivateKey(public_key={self.public_key.hex()})"


def format_address(public_key: bytes) -> str:
    """Returns the dalton1... form, which has a checksum."""
    return _native.format_address(check_value(public_key, Bytes32))


def parse_address(address: str) -> bytes:
    return _native.parse_address(address)
