"""The changes that a write applies."""

from collections.abc import Collection, Mapping
from dataclasses import KW_ONLY, dataclass
from typing import TypeAlias

Tags: TypeAlias = str | Collection[str]
"""One tag or several."""

Vector: TypeAlias = Collection[float]
"""A list, a tuple or a one-dimensional array of the cluster's dimension."""

Metadata: TypeAlias = Mapping[str, object]
"""A JSON object."""


@dataclass(frozen=True)
class Remember:
    """Inserts or replaces a whole memory. `if_version` requires that version, and 0 requires absence."""

    id: str
    text: str
    _: KW_ONLY
    tags: Tags | None = None
    vector: Vector | None = None
    metadata: Metadata | None = None
    ttl_ms: int | None = None
    if_version: int | None = None


@dataclass(frozen=True)
class Update:
    """Replaces the fields that are not None in an existing memory. Empty `tags` remove all tags."""

    id: str
    _: KW_ONLY
    text: str | None = None
    tags: Tags | None = None
    vector: Vector | None = None
    metadata: Metadata | None = None
    ttl_ms: int | None = None
    if_version: int | None = None


@dataclass(frozen=True)
class Forget:
    """Deletes a memory."""

    id: str
    _: KW_ONLY
    if_version: int | None = None


Change: TypeAlias = Remember | Update | Forget


def list_tags(tags: Tags) -> list[str]:
    """Return `tags` as a list. A string is one tag, not a collection of characters."""
    return [tags] if isinstance(tags, str) else sorted(tags)
