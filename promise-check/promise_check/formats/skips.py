"""The signed ranges of closes that a block passes without a quorum, and its pins."""

import struct
from dataclasses import dataclass

from .borsh import Reader
from .genesis import Genesis


@dataclass(frozen=True)
class Skip:
    validator: int
    first_ms: int
    last_ms: int
    signature: bytes


@dataclass(frozen=True)
class VotePin:
    validator: int
    until_ms: int
    signature: bytes


def read_pin(reader: Reader) -> VotePin:
    return VotePin(reader.read_integer(2), reader.read_integer(8), reader.read_array(64))


def verify_pin(genesis: Genesis, pin: VotePin) -> None:
    genesis.verify_signature(pin.validator, "pin", struct.pack("<Q", pin.until_ms), pin.signature)


def read_skip(reader: Reader) -> Skip:
    validator, first_ms, last_ms = (reader.read_integer(size) for size in (2, 8, 8))
    return Skip(validator, first_ms, last_ms, reader.read_array(64))


def verify_skip(genesis: Genesis, skip: Skip) -> None:
    content = struct.pack("<QQ", skip.first_ms, skip.last_ms)
    genesis.verify_signature(skip.validator, "skip", content, skip.signature)
