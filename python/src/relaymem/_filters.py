"""The types of the `where` argument, which is the JSON filter of the API."""

from collections.abc import Mapping, Sequence
from typing import TypeAlias, TypedDict

Scalar: TypeAlias = str | int | float | bool | None


_Membership = TypedDict("_Membership", {"in": Sequence[Scalar]}, total=False)


class Range(_Membership, total=False):
    """Comparisons that must all hold. Integers of any size compare exactly. `ne` and `nin` match an absent value."""

    eq: Scalar
    ne: Scalar
    gt: str | float
    gte: str | float
    lt: str | float
    lte: str | float
    nin: Sequence[Scalar]
    contains: Scalar
    exists: bool


class TagFilter(TypedDict, total=False):
    """Tags of which a memory must have all, at least one, or none."""

    all: list[str]
    any: list[str]
    none: list[str]


_Logic = TypedDict("_Logic", {"and": Sequence["Filter"], "or": Sequence["Filter"], "not": "Filter"}, total=False)


class Filter(_Logic, total=False):
    """Conditions that must all hold. A key of `metadata` is a top-level key or a JSON Pointer."""

    id: str | Range
    tags: TagFilter
    created_at_ms: Range
    updated_at_ms: Range
    metadata: Mapping[str, Scalar | Range]
