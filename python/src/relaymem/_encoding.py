"""Encodes requests as the arguments of RESP commands. The cluster validates their values."""

import json
import struct
from collections.abc import Callable, Iterable, Mapping
from numbers import Integral, Real
from typing import Any, SupportsIndex, TypeAlias
from uuid import UUID

from ._changes import Change, Update, Vector, check_collection_type, list_tags
from ._errors import ErrorCode, RequestError

Arguments: TypeAlias = list[str | bytes | float]

_KEYWORDS = {
    "text": "TEXT",
    "vector": "VECTOR",
    "metadata": "META",
    "ttl_ms": "TTL",
    "if_version": "IFVERSION",
    "created_at_ms": "CREATEDAT",
    "updated_at_ms": "UPDATEDAT",
    "expires_at_ms": "EXPIRESAT",
    "min_index": "MININDEX",
    "min_score": "MINSCORE",
    "limit": "LIMIT",
    "cursor": "CURSOR",
    "k": "K",
    "where": "FILTER",
}

_INTEGER_FIELDS = {"ttl_ms", "if_version", "created_at_ms", "updated_at_ms", "expires_at_ms", "min_index", "limit", "k"}

_MAX_EXACT_FLOAT = 2**53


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


def encode_options(**fields: Any) -> Arguments:
    """Return the keyword and the value of each field that is not None."""
    arguments: Arguments = []
    for name, value in fields.items():
        if value is not None:
            arguments += _convert_field(name, value, _encode_option)
    return arguments


def encode_change(namespace: str, request_id: str, change: Change) -> Arguments:
    if isinstance(change, Update) and change.tags is not None and not change.tags:
        # TAG options cannot express an empty set.
        return encode_batch(namespace, request_id, [change])
    options = encode_options(**{**vars(change), "id": None})
    return [f"MEM.{type(change).__name__.upper()}", namespace, change.id, "REQID", request_id, *options]


def encode_batch(namespace: str, request_id: str, changes: Iterable[Change]) -> Arguments:
    operations = [_create_operation(change) for change in changes]
    return ["MEM.BATCH", namespace, "REQID", request_id, *encode_options(operations=operations)]


def _create_operation(change: Change) -> dict[str, object]:
    fields = {
        name: _convert_field(name, value, _create_json_value)
        for name, value in vars(change).items()
        if value is not None
    }
    return {"op": type(change).__name__.lower(), **fields}


def _convert_field(name: str, value: Any, convert: Callable[[str, Any], Any]) -> Any:
    try:
        check_collection_type(name, value)
        if name in _INTEGER_FIELDS:
            value = convert_scalar(value)
            if isinstance(value, float) and value.is_integer() and abs(value) < _MAX_EXACT_FLOAT:
                value = int(value)
        return convert(name, value)
    except (TypeError, ValueError, OverflowError, struct.error) as error:
        raise RequestError(ErrorCode.INVALID_ARGUMENT, f"{name} cannot be encoded: {error}") from error


def _encode_option(name: str, value: Any) -> Arguments:
    match name:
        case "tags":
            return [argument for tag in list_tags(value) for argument in ("TAG", tag)]
        case "with_all_fields":
            return ["FULL"] if value else []
        case "operations":
            return [_format_json(value)]
        case "vector":
            value = _pack_vector(value)
        case "min_score":
            value = float(value)  # redis-py would send the repr of a NumPy scalar.
        case "metadata" | "where":
            value = _format_json(_create_json_value(name, value))
    return [_KEYWORDS[name], value]


def _create_json_value(name: str, value: Any) -> object:
    match name:
        case "tags":
            return list_tags(value)
        case "vector":
            return list(map(float, value))
    return dict(value) if isinstance(value, Mapping) else value


def _pack_vector(vector: Vector) -> bytes:
    return struct.pack(f"<{len(vector)}f", *vector)


def _format_json(value: object) -> bytes:
    return json.dumps(
        value, separators=(",", ":"), ensure_ascii=False, allow_nan=False, default=_convert_json_scalar
    ).encode()


def _convert_json_scalar(value: object) -> object:
    converted = convert_scalar(value)
    if converted is value:
        raise TypeError(f"a value of type {type(value).__name__} is not JSON serializable")
    return converted
