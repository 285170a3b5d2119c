"""The changes that a write applies."""

from array import array
from collections.abc import Collection, Iterable, Mapping, Set
from contextlib import suppress
from dataclasses import KW_ONLY, dataclass
from typing import Any, TypeAlias

Tags: TypeAlias = str | Collection[str]
"""One tag or several."""

Vector: TypeAlias = Collection[float]
"""A list, a tuple or a one-dimensional array of the cluster's dimension."""

Metadata: TypeAlias = Mapping[str, object]
"""A JSON object."""

_REFUSED_TYPES: dict[str, tuple[type, ...]] = {
    "tags": (bytes, bytearray, memoryview),
    "vector": (str, bytes, bytearray, Mapping, Set),
}
"""Iterating over these yields bytes, characters, keys or an arbitrary order instead of the field's elements."""

_SCALAR_TYPES = frozenset({str, int, float, bool, type(None)})


class _Content:
    """Copies the collections of a change, so that the caller can reuse them for the next change of a batch."""

    def __post_init__(self) -> None:
        fields = vars(self)
        # Encoding reports an invalid value, such as a zero-dimensional array or circular metadata.
        for name, refused_types in _REFUSED_TYPES.items():
            value = fields[name]
            if value is None or type(value) is str:
                continue
            if type(value) is list:
                fields[name] = value.copy()
            elif name == "vector" and is_numeric_array(value):
                fields[name] = array("f", value.astype("=f4", copy=False).tobytes())
            elif isinstance(value, Iterable) and not isinstance(value, (str, *refused_types)):
                with suppress(TypeError):
                    fields[name] = list(value)
        for name in "metadata", "metadata_patch":
            if fields.get(name) is not None:
                try:  # noqa: SIM105 - `suppress` takes as long as the copy.
                    fields[name] = _copy_json(fields[name])
                except RecursionError:
                    pass


@dataclass(frozen=True)
class Remember(_Content):
    """Inserts or replaces a whole memory. `if_version` requires that version, and 0 requires absence."""

    id: str
    text: str
    _: KW_ONLY
    tags: Tags | None = None
    vector: Vector | None = None
    metadata: Metadata | None = None
    ttl_ms: int | None = None
    if_version: int | None = None
    created_at_ms: int | None = None
    updated_at_ms: int | None = None
    expires_at_ms: int | None = None


@dataclass(frozen=True)
class Update(_Content):
    """Replaces the fields that are not None in an existing memory. Empty `tags` remove all tags."""

    id: str
    _: KW_ONLY
    text: str | None = None
    tags: Tags | None = None
    vector: Vector | None = None
    metadata: Metadata | None = None
    metadata_patch: Metadata | None = None
    ttl_ms: int | None = None
    if_version: int | None = None
    updated_at_ms: int | None = None


@dataclass(frozen=True)
class Refresh:
    """Sets the TTL of an existing memory, and keeps its version and `updated_at_ms`."""

    id: str
    _: KW_ONLY
    ttl_ms: int
    if_version: int | None = None


@dataclass(frozen=True)
class Forget:
    """Deletes a memory."""

    id: str
    _: KW_ONLY
    if_version: int | None = None


Change: TypeAlias = Remember | Update | Refresh | Forget


def is_numeric_array(value: Any) -> bool:
    """Return whether `value` is a one-dimensional NumPy array of real numbers. NumPy is not a dependency."""
    return getattr(getattr(value, "dtype", None), "kind", "O") in "fiu" and value.ndim == 1


def check_collection_type(name: str, value: object) -> None:
    """Raise `TypeError` if `value` is iterable, but not over the elements that the field `name` needs."""
    if type(value) is not list and isinstance(value, _REFUSED_TYPES[name]):
        raise TypeError(f"expected a list, got {type(value).__name__}")


def list_tags(tags: Tags) -> list[str]:
    """Return `tags` as a list. A string is one tag, not a collection of characters."""
    check_collection_type("tags", tags)
    return [tags] if isinstance(tags, str) else sorted(tags)


def _copy_json(value: object) -> object:
    if type(value) is dict and _SCALAR_TYPES.issuperset(map(type, value.values())):
        return value.copy()
    if type(value) in _SCALAR_TYPES:
        return value
    if type(value) is dict or isinstance(value, Mapping):
        return {key: _copy_json(member) for key, member in value.items()}
    return [_copy_json(element) for element in value] if isinstance(value, list | tuple) else value
