"""Certified history."""

from dataclasses import dataclass
from typing import Generic, TypeVar

from .certificates import EventCertificate
from .chain import BlockHeader
from .events import LedgerEvent

T = TypeVar("T", covariant=True)


@dataclass(frozen=True)
class Certified(Generic[T]):
    """A verified `value`, and the `certificate` that proves it to anyone with the genesis file."""

    value: T
    certificate: EventCertificate


@dataclass(frozen=True)
class Block:
    """A verified header with all of its block's ledger events."""

    header: BlockHeader
    events: tuple[Certified[LedgerEvent], ...]
