"""Encodes requests as the arguments of RESP commands. The cluster validates their values."""

import json
import struct
import sys
from array import array
from base64 import b64encode
from collections.abc import Callable, Iterable, Mapping
from numbers import Integral, Real
from typing import Any, SupportsIndex, TypeAlias
from uuid import UUID

from ._changes import Change, Update, check_collection_type, is_numeric_array, list_tags
from ._errors import ErrorCode, RequestError

Arguments: TypeAlias = list[str | bytes | float]

_INTEGER_KEYWORDS = {
    "ttl_ms": "TTL",
    "if_version": "IFVERSION",
    "created_at_ms": "CREATEDAT",
    "updated_at_ms": "UPDATEDAT",
    "expires_at_ms": "EXPIRESAT",
    "min_index": "MININDEX",
    "limit": "LIMIT",
    "k": "K",
}

_MAX_EXACT_FLOAT = 2**53
_PLAIN_TYPES = frozenset({str, bytes, int, float})
_ENCODING_ERRORS = (TypeError, ValueError, OverflowError, RecursionError, struct.error)


def convert_scalar(value: Any) -> Any:
    """Return a UUID as its text, a number of another library as a built-in one, and anything else unchanged."""
    if isinstance(value, str | bytes | bool):
        return value
    if isinstance(value, UUID):
        return str(value)
    if isinstance(value, Integral):
        # `numpy.timedelta64` is an `Integral` without `__index__`, and `int` would drop its unit.
        return int(value) if isinstance(value, SupportsIndex) else value
    return float(value) if isinstance(value, Real) else value


def convert_arguments(arguments: Arguments) -> Arguments:
    """Return `arguments` as texts, bytes and built-in numbers, or raise `RequestError`."""
    if _PLAIN_TYPES.issuperset(map(type, arguments)):
        return arguments
    return [_convert_argument(argument) for argument in arguments]


def encode_options(**fields: Any) -> Arguments:
    """Return the keyword and the value of each field that is not None."""
    return _append_options([], fields)


def encode_change(namespace: str, request_id: str, change: Change) -> Arguments:
    if isinstance(change, Update) and change.tags is not None and not change.tags:
        # TAG options cannot express an empty set.
        return encode_batch(namespace, request_id, [change])
    command = f"MEM.{type(change).__name__.upper()}"
    return _append_options([command, namespace, change.id, "REQID", request_id], vars(change))


def encode_batch(namespace: str, request_id: str, changes: Iterable[Change]) -> Arguments:
    return ["MEM.BATCH", namespace, "REQID", request_id, b"[%b]" % b",".join(map(_format_operation, changes))]


def pack_vector(vector: Any) -> bytes:
    """Return the little-endian float32 components of a `Vector`."""
    if isinstance(vector, array) and vector.typecode == "f" and sys.byteorder == "little":
        return vector.tobytes()
    if is_numeric_array(vector):
        return bytes(vector.astype("<f4", copy=False).tobytes())
    check_collection_type("vector", vector)
    components = vector if type(vector) is list else list(vector)
    return struct.Struct(f"<{len(components)}f").pack(*components)


def _convert_argument(argument: object) -> str | bytes | float:
    converted = convert_scalar(argument)
    if isinstance(converted, str):
        # `str` would return the name of an enum member.
        return str.__str__(converted)
    if isinstance(converted, bytes | bytearray | memoryview):
        return bytes(converted)
    if isinstance(converted, bool) or not isinstance(converted, int | float):
        message = f"an argument cannot be encoded: expected a text or a number, got {type(argument).__name__}"
        raise RequestError(ErrorCode.INVALID_ARGUMENT, message)
    return converted


def _append_options(arguments: Arguments, fields: Mapping[str, Any]) -> Arguments:
    try:
        for name, value in fields.items():
            if value is None:
                continue
            if name in _OPTIONS:
                keyword, encode_value = _OPTIONS[name]
                arguments += keyword, encode_value(value) if encode_value else value
            elif name == "tags":
                for tag in (value,) if type(value) is str else list_tags(value):
                    arguments += "TAG", tag
            elif name == "with_all_fields" and value:
                arguments.append("FULL")
            elif name == "exact" and not value:
                arguments.append("APPROXIMATE")
    except _ENCODING_ERRORS as error:
        raise _create_field_error(name, error) from error
    return arguments


def _format_operation(change: Change) -> bytes:
    members = [b'"op":"%b"' % type(change).__name__.lower().encode()]
    for name, value in vars(change).items():
        if value is not None:
            try:
                members.append(b'"%b":%b' % (name.encode(), _format_field(name, value)))
            except _ENCODING_ERRORS as error:
                raise _create_field_error(name, error) from error
    return b"{%b}" % b",".join(members)


def _format_field(name: str, value: Any) -> bytes:
    if name == "vector":
        return b'"%b"' % b64encode(pack_vector(value))
    if name == "tags":
        value = list_tags(value)
    return format_json(_convert_integer(value) if name in _INTEGER_KEYWORDS else value)


def _convert_integer(value: Any) -> Any:
    if type(value) is int:
        return value
    value = convert_scalar(value)
    return int(value) if isinstance(value, float) and value.is_integer() and abs(value) < _MAX_EXACT_FLOAT else value


def _create_field_error(name: str, cause: Exception) -> RequestError:
    return RequestError(ErrorCode.INVALID_ARGUMENT, f"{name} cannot be encoded: {cause}")


def format_json(value: object) -> bytes:
    return _JSON_ENCODER.encode(value).encode()


def _convert_json_scalar(value: object) -> object:
    converted = dict(value) if isinstance(value, Mapping) else convert_scalar(value)
    if converted is value:
        raise TypeError(f"a value of type {type(value).__name__} is not JSON serializable")
    return converted


_JSON_ENCODER = json.JSONEncoder(
    separators=(",", ":"), ensure_ascii=False, allow_nan=False, default=_convert_json_scalar
)

_OPTIONS: dict[str, tuple[str, Callable[[Any], Any] | None]] = {
    "text": ("TEXT", None),
    "query": ("QUERY", None),
    "cursor": ("CURSOR", None),
    "order": ("ORDER", None),
    "vector": ("VECTOR", pack_vector),
    "metadata": ("META", format_json),
    "metadata_patch": ("METAPATCH", format_json),
    "where": ("FILTER", format_json),
    "min_score": ("MINSCORE", float),
    **{name: (keyword, _convert_integer) for name, keyword in _INTEGER_KEYWORDS.items()},
}
"""The keyword of each field that has one value, and the function that encodes it."""
