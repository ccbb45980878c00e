"""Derives the Borsh and JSON forms of a type from its annotations (docs/formats.md, docs/http.md).

A dataclass is a structure, a `Literal` an enumeration without fields, and a union of dataclasses an
enumeration whose variants have the class variables `TAG` and `KIND`.
"""

import dataclasses
import reprlib
import types
from abc import ABC, abstractmethod
from functools import cache
from io import BytesIO
from typing import Annotated, Any, Literal, TypeVar, Union, get_args, get_origin, get_type_hints

from .errors import FormatError

T = TypeVar("T")


def create_error(expected: str, value: object) -> FormatError:
    return FormatError(f"expected {expected}, found {reprlib.repr(value)}")


def read_exactly(reader: BytesIO, size: int) -> bytes:
    data = reader.read(size)
    if len(data) != size:
        raise FormatError(f"expected {size} more bytes, found {len(data)}")
    return data


class Codec(ABC):
    """Every method but `to_json` raises `FormatError` for an invalid input."""

    @abstractmethod
    def encode(self, value: Any) -> bytes: ...
    @abstractmethod
    def decode(self, reader: BytesIO) -> Any: ...
    @abstractmethod
    def from_json(self, value: Any) -> Any: ...

    def from_json_array(self, values: list[Any]) -> tuple[object, ...]:
        return tuple(map(self.from_json, values))

    def to_json(self, value: Any) -> Any:
        """Returns the form used in files, in which every integer is a number."""
        return value


class Integer(Codec):
    def __init__(self, size: int, *, is_signed: bool = False) -> None:
        self.size, self.is_signed = size, is_signed
        self.minimum = -(1 << (8 * size - 1)) if is_signed else 0
        self.maximum = self.minimum + (1 << (8 * size)) - 1

    def check_range(self, value: object) -> int:
        if type(value) is not int or not self.minimum <= value <= self.maximum:
            raise create_error(f"an int from {self.minimum} to {self.maximum}", value)
        return value

    def encode(self, value: object) -> bytes:
        return self.check_range(value).to_bytes(self.size, "little", signed=self.is_signed)

    def decode(self, reader: BytesIO) -> int:
        return int.from_bytes(read_exactly(reader, self.size), "little", signed=self.is_signed)

    def from_json(self, value: object) -> int:
        if type(value) is str and len(value) <= 20 and value.removeprefix("-").isdecimal():
            value = int(value)
        return self.check_range(value)


UINT8, UINT32, UINT64 = Integer(1), Integer(4), Integer(8)


class Bytes(Codec):
    """With no `size`, the encoding starts with the length."""

    def __init__(self, size: int | None = None) -> None:
        self.size = size

    def encode(self, value: Any) -> bytes:
        if type(value) is not bytes or self.size not in (None, len(value)):
            raise create_error(f"{self.size} bytes" if self.size else "bytes", value)
        return value if self.size else UINT32.encode(len(value)) + value

    def decode(self, reader: BytesIO) -> Any:
        return read_exactly(reader, self.size or UINT32.decode(reader))

    def from_json(self, value: Any) -> Any:
        try:
            data = bytes.fromhex(value)
        except (TypeError, ValueError):
            raise create_error("a hexadecimal string", value) from None
        if self.size not in (None, len(data)):
            raise create_error(f"{self.size} bytes", value)
        return data

    def to_json(self, value: Any) -> Any:
        return value.hex()


class Digest(Bytes):
    """32 bytes. Merkle paths are most of a large reply, so arrays have a fast path."""

    def __init__(self) -> None:
        super().__init__(32)

    def from_json_array(self, values: list[Any]) -> tuple[object, ...]:
        try:
            digests = tuple(map(bytes.fromhex, values))
            if set(map(len, digests)) == {32}:
                return digests
        except (TypeError, ValueError):
            pass
        return super().from_json_array(values)


class String(Bytes):
    def encode(self, value: Any) -> bytes:
        return super().encode(self.from_json(value).encode(errors="surrogatepass"))

    def decode(self, reader: BytesIO) -> str:
        data: bytes = super().decode(reader)
        try:
            return data.decode()
        except UnicodeDecodeError:
            raise create_error("UTF-8", data) from None

    def from_json(self, value: Any) -> str:
        if type(value) is not str:
            raise create_error("a string", value)
        return value

    def to_json(self, value: Any) -> Any:
        return value


class Choice(Codec):
    """One of `values`, encoded as its index."""

    def __init__(self, values: tuple[object, ...]) -> None:
        self.values = values

    def encode(self, value: object) -> bytes:
        return bytes([self.values.index(self.from_json(value))])

    def decode(self, reader: BytesIO) -> object:
        tag = UINT8.decode(reader)
        if tag >= len(self.values):
            raise create_error(f"a tag below {len(self.values)}", tag)
        return self.values[tag]

    def from_json(self, value: object) -> object:
        if type(value) is not type(self.values[0]) or value not in self.values:
            raise create_error(f"one of {reprlib.repr(self.values)}", value)
        return value


BOOLEAN = Choice((False, True))


class Option(Codec):
    def __init__(self, inner: Codec) -> None:
        self.inner = inner

    def encode(self, value: object) -> bytes:
        return b"\0" if value is None else b"\1" + self.inner.encode(value)

    def decode(self, reader: BytesIO) -> object:
        return self.inner.decode(reader) if BOOLEAN.decode(reader) else None

    def from_json(self, value: object) -> object:
        return None if value is None else self.inner.from_json(value)

    def to_json(self, value: object) -> object:
        return None if value is None else self.inner.to_json(value)


def decode_after_tag(codec: Codec, tag: int, reader: BytesIO) -> object:
    """Decodes an optional or boolean value whose `tag` has been read."""
    is_set = BOOLEAN.decode(BytesIO(bytes([tag])))
    if isinstance(codec, Option):
        return codec.inner.decode(reader) if is_set else None
    return is_set


class Sequence(Codec):
    def __init__(self, element: Codec) -> None:
        self.element = element

    def encode(self, value: Any) -> bytes:
        return UINT32.encode(len(value)) + b"".join(map(self.element.encode, value))

    def decode(self, reader: BytesIO) -> tuple[object, ...]:
        return tuple(self.element.decode(reader) for _ in range(UINT32.decode(reader)))

    def from_json(self, value: object) -> tuple[object, ...]:
        if type(value) is not list:
            raise create_error("an array", value)
        return self.element.from_json_array(value)

    def to_json(self, value: Any) -> list[object]:
        return list(map(self.element.to_json, value))


class BitSet(Sequence):
    """Ascending indexes below 128, encoded as the bits of one integer."""

    BITS = Integer(16)

    def encode(self, value: Any) -> bytes:
        return self.BITS.encode(sum(1 << index for index in self.from_json(list(value))))

    def decode(self, reader: BytesIO) -> tuple[int, ...]:
        bits = self.BITS.decode(reader)
        return tuple(index for index in range(128) if bits >> index & 1)

    def from_json(self, value: object) -> tuple[int, ...]:
        indexes = super().from_json(value)
        ascending = tuple(index for index in range(128) if index in indexes)
        if indexes != ascending:
            raise create_error("ascending indexes below 128", value)
        return ascending


SHARED_TAG = {"has_shared_tag": True}
"""The metadata of an optional or boolean field whose tag is bit 1 of the previous field's tag."""


class Structure(Codec):
    def __init__(self, structure: Any) -> None:
        hints = get_type_hints(structure, include_extras=True)
        self.structure = structure
        names = (field.name for field in dataclasses.fields(structure))
        self.fields = [(name, get_codec(hints[name])) for name in names]
        self.shared_tag_indexes = {
            index
            for index, field in enumerate(dataclasses.fields(structure))
            if field.metadata == SHARED_TAG
        }

    def encode(self, value: object) -> bytes:
        if type(value) is not self.structure:
            raise create_error(self.structure.__name__, value)
        parts = []
        for name, codec in self.fields:
            try:
                parts.append(codec.encode(getattr(value, name)))
            except FormatError as error:
                raise FormatError(f"{name}: {error}") from None
        for index in self.shared_tag_indexes:
            first, second = parts[index - 1 : index + 1]
            parts[index - 1 : index + 1] = (
                bytes([first[0] | second[0] << 1]),
                first[1:] + second[1:],
            )
        return b"".join(parts)

    def decode(self, reader: BytesIO) -> object:
        arguments = {}
        tag = 0
        for index, (name, codec) in enumerate(self.fields):
            if index + 1 in self.shared_tag_indexes:
                tag = UINT8.decode(reader)
                arguments[name] = decode_after_tag(codec, tag & 1, reader)
            elif index in self.shared_tag_indexes:
                arguments[name] = decode_after_tag(codec, tag >> 1, reader)
            else:
                arguments[name] = codec.decode(reader)
        return self.structure(**arguments)

    def from_json(self, value: object) -> object:
        if type(value) is not dict:
            raise create_error("an object", value)
        arguments = {}
        for index, (name, codec) in enumerate(self.fields):
            if name not in value and index in self.shared_tag_indexes:
                continue
            try:
                arguments[name] = codec.from_json(value.get(name))
            except FormatError as error:
                raise FormatError(f"{name}: {error}") from None
        return self.structure(**arguments)

    def to_json(self, value: object) -> Any:
        return {
            name: codec.to_json(item)
            for index, (name, codec) in enumerate(self.fields)
            if ((item := getattr(value, name)) is not None and item is not False)
            or index not in self.shared_tag_indexes
        }


class TextStructure(Structure):
    """A structure whose JSON is the string of `str` and of its class method `from_text`."""

    def from_json(self, value: object) -> object:
        return self.structure.from_text(String().from_json(value))

    def to_json(self, value: object) -> str:
        return str(value)


class PrefixedStructure(Structure):
    """A structure whose last field is optional. If set, it comes first, after `PREFIX_TAG`."""

    def __init__(self, structure: Any) -> None:
        super().__init__(structure)
        self.name, option = self.fields.pop()
        assert isinstance(option, Option)
        self.tag: bytes = structure.PREFIX_TAG
        self.option = option

    def encode(self, value: object) -> bytes:
        others, item = super().encode(value), getattr(value, self.name)
        return others if item is None else self.tag + self.option.inner.encode(item) + others

    def decode(self, reader: BytesIO) -> object:
        if read_exactly(reader, len(self.tag)) != self.tag:
            reader.seek(reader.tell() - len(self.tag))
            return super().decode(reader)
        item = self.option.inner.decode(reader)
        return self.add_item(super().decode(reader), item)

    def from_json(self, value: Any) -> object:
        return self.add_item(super().from_json(value), self.option.from_json(value.get(self.name)))

    def to_json(self, value: object) -> Any:
        item = self.option.to_json(getattr(value, self.name))
        return super().to_json(value) | ({} if item is None else {self.name: item})

    def add_item(self, value: Any, item: object) -> object:
        return dataclasses.replace(value, **{self.name: item})


class Variants(Codec):
    """In JSON the variant's `KIND` is under the key `KIND_FIELD`, which defaults to `kind`."""

    def __init__(self, variants: tuple[Any, ...]) -> None:
        self.kind_field = getattr(variants[0], "KIND_FIELD", "kind")
        self.codecs = {variant: get_codec(variant) for variant in variants}

    def find_codec(self, attribute: str, value: object) -> Codec:
        for variant, codec in self.codecs.items():
            if getattr(variant, attribute) == value:
                return codec
        raise create_error(f"a known {attribute.lower()}", value)

    def encode(self, value: Any) -> bytes:
        if type(value) not in self.codecs:
            raise create_error(" or ".join(variant.__name__ for variant in self.codecs), value)
        return UINT8.encode(value.TAG) + self.codecs[type(value)].encode(value)

    def decode(self, reader: BytesIO) -> object:
        return self.find_codec("TAG", UINT8.decode(reader)).decode(reader)

    def from_json(self, value: object) -> object:
        if type(value) is not dict:
            raise create_error("an object", value)
        return self.find_codec("KIND", value.get(self.kind_field)).from_json(value)

    def to_json(self, value: Any) -> object:
        return {self.kind_field: value.KIND} | self.codecs[type(value)].to_json(value)


@cache
def get_codec(annotation: Any) -> Codec:
    origin, arguments = get_origin(annotation), get_args(annotation)
    if origin is Annotated:
        codec: Codec = arguments[1]
        return codec
    if origin is Literal:
        return Choice(arguments)
    if origin is tuple:
        return Sequence(get_codec(arguments[0]))
    if origin in (Union, types.UnionType):
        is_option = arguments[-1] is types.NoneType
        return Option(get_codec(arguments[0])) if is_option else Variants(arguments)
    if hasattr(annotation, "PREFIX_TAG"):
        return PrefixedStructure(annotation)
    if dataclasses.is_dataclass(annotation):
        return (TextStructure if hasattr(annotation, "from_text") else Structure)(annotation)
    return {bool: BOOLEAN, bytes: Bytes(), str: String()}[annotation]


def encode(value: object) -> bytes:
    """Returns the Borsh encoding of a structure."""
    structure: Any = type(value)
    return get_codec(structure).encode(value)


def decode(structure: type[T], data: bytes) -> T:
    """Decodes all of `data` as one `structure`."""
    reader = BytesIO(data)
    annotation: Any = structure
    value: T = get_codec(annotation).decode(reader)
    if reader.tell() != len(data):
        raise FormatError(f"{len(data) - reader.tell()} bytes follow the {structure.__name__}")
    return value


def from_json(structure: type[T], value: object) -> T:
    """Converts parsed JSON, from a file or from the HTTP API. Unknown fields are ignored."""
    annotation: Any = structure
    result: T = get_codec(annotation).from_json(value)
    return result


def to_json(value: object) -> Any:
    """Returns a structure as the JSON value that files hold."""
    structure: Any = type(value)
    return get_codec(structure).to_json(value)


U8 = Annotated[int, UINT8]
U16 = Annotated[int, Integer(2)]
U32 = Annotated[int, UINT32]
U64 = Annotated[int, UINT64]
I32 = Annotated[int, Integer(4, is_signed=True)]
I64 = Annotated[int, Integer(8, is_signed=True)]
ValidatorMask = Annotated[tuple[int, ...], BitSet(UINT8)]
Bytes16 = Annotated[bytes, Bytes(16)]
Bytes32 = Annotated[bytes, Digest()]
Bytes40 = Annotated[bytes, Bytes(40)]
Bytes48 = Annotated[bytes, Bytes(48)]
Bytes64 = Annotated[bytes, Bytes(64)]
Bytes96 = Annotated[bytes, Bytes(96)]
