"""Converts between dataclasses and the JSON that the native module reads and writes.

A type's annotations define its JSON. A union of dataclasses is an object with the variant's `KIND`.
"""

import dataclasses
import json
import reprlib
import types
from collections.abc import Callable, Collection, Sequence
from functools import cache
from typing import (
    Annotated,
    Any,
    Literal,
    NamedTuple,
    TypeVar,
    Union,
    get_args,
    get_origin,
    get_type_hints,
)

from . import _native
from .errors import FormatError

T = TypeVar("T")


class Codec(NamedTuple):
    """`to_json` raises `FormatError` for an invalid value. `from_json` trusts its input."""

    to_json: Callable[[Any], Any]
    from_json: Callable[[Any], Any]


def create_error(expected: str, value: object) -> FormatError:
    return FormatError(f"expected {expected}, found {reprlib.repr(value)}")


def create_integer_codec(minimum: int, maximum: int) -> Codec:
    def check_range(value: object) -> int:
        if type(value) is not int or not minimum <= value <= maximum:
            raise create_error(f"an int from {minimum} to {maximum}", value)
        return value

    return Codec(check_range, int)


def create_bytes_codec(size: int | None = None) -> Codec:
    def format_bytes(value: object) -> str:
        if type(value) is not bytes or size not in (None, len(value)):
            raise create_error(f"{size} bytes" if size else "bytes", value)
        return value.hex()

    return Codec(format_bytes, bytes.fromhex)


def create_scalar_codec(scalar_type: type, choices: tuple[object, ...] = ()) -> Codec:
    def check_value(value: object) -> object:
        if type(value) is not scalar_type or (choices and value not in choices):
            expected = f"one of {reprlib.repr(choices)}" if choices else scalar_type.__name__
            raise create_error(expected, value)
        return value

    return Codec(check_value, scalar_type)


def create_option_codec(inner: Codec) -> Codec:
    return Codec(
        lambda value: None if value is None else inner.to_json(value),
        lambda value: None if value is None else inner.from_json(value),
    )


def create_sequence_codec(element: Codec) -> Codec:
    def format_elements(values: object) -> object:
        """A value is encoded more than once, and an iterator would be empty the second time."""
        if not isinstance(values, Collection) or isinstance(values, str | bytes):
            raise create_error("a tuple or another collection", values)
        return list(map(element.to_json, values))

    return Codec(format_elements, lambda values: tuple(map(element.from_json, values)))


def create_structure_codec(structure: Any) -> Codec:
    """The JSON of a structure with the class method `from_text` is its `str`."""
    hints, is_text = get_type_hints(structure, include_extras=True), hasattr(structure, "from_text")
    fields = [(field.name, get_codec(hints[field.name])) for field in dataclasses.fields(structure)]

    def format_structure(value: object) -> object:
        if type(value) is not structure:
            raise create_error(structure.__name__, value)
        members = {}
        for name, codec in fields:
            try:
                members[name] = codec.to_json(getattr(value, name))
            except FormatError as error:
                raise FormatError(f"{name}: {error}") from None
        return str(value) if is_text else members

    def parse_structure(members: dict[str, object]) -> object:
        return structure(
            **{name: codec.from_json(members[name]) for name, codec in fields if name in members}
        )

    return Codec(format_structure, structure.from_text if is_text else parse_structure)


def create_union_codec(variants: tuple[Any, ...]) -> Codec:
    codecs = {variant.KIND: get_codec(variant) for variant in variants}

    def format_variant(value: Any) -> object:
        if type(value) not in variants:
            raise create_error(" or ".join(variant.__name__ for variant in variants), value)
        return {"kind": value.KIND} | codecs[value.KIND].to_json(value)

    def parse_variant(members: dict[str, object]) -> object:
        if members["kind"] not in codecs:
            raise create_error("a known kind", members["kind"])
        return codecs[members["kind"]].from_json(members)

    return Codec(format_variant, parse_variant)


@cache
def get_codec(annotation: Any) -> Codec:
    origin, arguments = get_origin(annotation), get_args(annotation)
    if origin is Annotated:
        return Codec(*arguments[1])
    if origin is Literal:
        return create_scalar_codec(type(arguments[0]), arguments)
    if origin in (tuple, Sequence):
        return create_sequence_codec(get_codec(arguments[0]))
    if origin in (Union, types.UnionType):
        if arguments[-1] is types.NoneType:
            return create_option_codec(get_codec(arguments[0]))
        return create_union_codec(arguments)
    if dataclasses.is_dataclass(annotation):
        return create_structure_codec(annotation)
    return create_bytes_codec() if annotation is bytes else create_scalar_codec(annotation)


def to_json(value: object, annotation: Any = None) -> Any:
    """Checks `value` against `annotation`, which defaults to its type."""
    annotation = annotation or type(value)
    return get_codec(annotation).to_json(value)


def from_json(structure: type[T], value: object) -> T:
    annotation: Any = structure
    result: T = get_codec(annotation).from_json(value)
    return result


def check_value(value: T, annotation: Any) -> T:
    to_json(value, annotation)
    return value


def format_json(value: object, annotation: Any = None) -> str:
    return json.dumps(to_json(value, annotation))


def parse_json(structure: type[T], text: str) -> T:
    return from_json(structure, json.loads(text))


def encode(value: object) -> bytes:
    """Returns the binary encoding of a structure that is hashed, signed or sealed."""
    return _native.encode_value(type(value).__name__, format_json(value))


def decode(structure: type[T], data: bytes) -> T:
    return parse_json(structure, _native.decode_value(structure.__name__, data))


U8 = Annotated[int, create_integer_codec(0, 2**8 - 1)]
U16 = Annotated[int, create_integer_codec(0, 2**16 - 1)]
U32 = Annotated[int, create_integer_codec(0, 2**32 - 1)]
U64 = Annotated[int, create_integer_codec(0, 2**64 - 1)]
I32 = Annotated[int, create_integer_codec(-(2**31), 2**31 - 1)]
I64 = Annotated[int, create_integer_codec(-(2**63), 2**63 - 1)]
Bytes16 = Annotated[bytes, create_bytes_codec(16)]
Bytes32 = Annotated[bytes, create_bytes_codec(32)]
Bytes40 = Annotated[bytes, create_bytes_codec(40)]
Bytes48 = Annotated[bytes, create_bytes_codec(48)]
Bytes64 = Annotated[bytes, create_bytes_codec(64)]
Bytes96 = Annotated[bytes, create_bytes_codec(96)]
ValidatorMask = tuple[U16, ...]
