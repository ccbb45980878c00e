"""The subset of Borsh that the formats use."""

import struct
from collections.abc import Callable
from typing import Any, TypeVar

T = TypeVar("T")


class FormatError(Exception):
    """Bytes do not decode, or a proof does not verify."""


def require_condition(condition: bool, message: str) -> None:
    if not condition:
        raise FormatError(message)


def encode_integer(value: int, size_bytes: int) -> bytes:
    return value.to_bytes(size_bytes, "little")


def encode_bytes(value: bytes) -> bytes:
    return encode_integer(len(value), 4) + value


def encode_list(elements: list[bytes]) -> bytes:
    return encode_integer(len(elements), 4) + b"".join(elements)


def encode_option(value: int | None, format_code: str) -> bytes:
    return b"\0" if value is None else struct.pack("<B" + format_code, 1, value)


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_array(self, size_bytes: int) -> bytes:
        end = self.offset + size_bytes
        if end > len(self.data):
            raise FormatError(f"input of {len(self.data)} bytes ends before offset {end}")
        value = self.data[self.offset : end]
        self.offset = end
        return value

    def read_integer(self, size_bytes: int) -> int:
        return int.from_bytes(self.read_array(size_bytes), "little")

    def read_shared_tag(self, field_count: int = 2) -> tuple[bool, ...]:
        tag = self.read_integer(1)
        if tag >> field_count:
            raise FormatError(f"shared tag is {tag}, expected 0 to {2**field_count - 1}")
        return tuple(bool(tag >> index & 1) for index in range(field_count))

    def read_bool(self) -> bool:
        value = self.read_integer(1)
        require_condition(value <= 1, f"bool has value {value}")
        return value == 1

    def read_fields(self, format_codes: str) -> tuple[Any, ...]:
        layout = struct.Struct("<" + format_codes)
        return layout.unpack(self.read_array(layout.size))

    def read_option(self, format_code: str) -> int | None:
        return self.read_fields(format_code)[0] if self.read_bool() else None

    def read_bytes(self) -> bytes:
        return self.read_array(self.read_integer(4))

    def read_remainder(self) -> bytes:
        return self.read_array(len(self.data) - self.offset)

    def read_list(self, read_element: Callable[["Reader"], T]) -> tuple[T, ...]:
        return tuple(read_element(self) for _ in range(self.read_integer(4)))

    def require_end(self) -> None:
        require_condition(self.offset == len(self.data), f"trailing bytes at offset {self.offset}")
