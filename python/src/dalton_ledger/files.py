"""Reads and writes the JSON files of docs/client.md."""

import os
from dataclasses import dataclass
from typing import TypeVar

from . import _native
from .certificates import EventCertificate, TransactionCertificate
from .chain import Genesis
from .codec import U16, format_json, parse_json
from .crypto import PrivateKey

T = TypeVar("T")
FilePath = str | os.PathLike[str]


@dataclass(frozen=True)
class Endpoint:
    """`address` is a node's HTTP or HTTPS URL. An archive has no `validator` index."""

    validator: U16 | None
    address: str

    def __repr__(self) -> str:
        address = _native.redact_address(str(self.address))
        return f"Endpoint(validator={self.validator!r}, address={address!r})"


def load_file(path: FilePath, structure: type[T]) -> T:
    return parse_json(structure, _native.load_file(structure.__name__, path))


def load_genesis(path: FilePath) -> Genesis:
    return load_file(path, Genesis)


def load_endpoints(path: FilePath) -> tuple[Endpoint, ...]:
    return parse_json(tuple[Endpoint, ...], _native.load_file("Endpoints", path))


def load_key(path: FilePath) -> PrivateKey:
    """Raises `PermissionError` for a file to which other users have access."""
    return PrivateKey(_native.load_key(path))


def save_key(path: FilePath, key: PrivateKey) -> None:
    """Creates `path` atomically with mode 0600. Raises `FileExistsError` rather than replace it."""
    _native.save_key(path, key.get_seed())


def load_transaction_certificate(path: FilePath) -> TransactionCertificate:
    """Does not verify it, and ignores the file's optional `transaction`."""
    return load_file(path, TransactionCertificate)


def load_event_certificate(path: FilePath) -> EventCertificate:
    """Does not verify it."""
    return load_file(path, EventCertificate)


def save_certificate(
    path: FilePath, certificate: TransactionCertificate | EventCertificate
) -> None:
    """Writes a file that `dalton verify` accepts."""
    _native.save_file(type(certificate).__name__, path, format_json(certificate))
