"""Keys and domain-separated signatures."""

import secrets
from typing import Self

from . import _native
from .errors import FormatError

TRANSACTION_DOMAIN = b"dalton/1/tx"
VOTE_DOMAIN = b"dalton/1/vote"
REPLY_DOMAIN = b"dalton/1/reply"


class PrivateKey:
    """An Ed25519 key, from its RFC 8032 `seed`."""

    def __init__(self, seed: bytes) -> None:
        if len(seed) != 32:
            raise FormatError(f"seed has {len(seed)} bytes, expected 32")
        self._seed = seed
        self._key = _native.SigningKey(seed)
        self.public_key: bytes = self._key.get_public_key()

    @classmethod
    def generate(cls) -> Self:
        return cls(secrets.token_bytes(32))

    def get_seed(self) -> bytes:
        return self._seed

    def sign_data(self, domain: bytes, data: bytes) -> bytes:
        return self._key.sign_data(domain, data)

    def __repr__(self) -> str:
        return f"PrivateKey(public_key={self.public_key.hex()})"
