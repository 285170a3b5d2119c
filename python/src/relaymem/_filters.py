"""The types of the `where` argument, which is the JSON filter of the API."""

from collections.abc import Mapping
from typing import TypeAlias, TypedDict

Scalar: TypeAlias = str | int | float | bool | None


class Range(TypedDict, total=False):
    """Bounds on a number or a string. Integers of any size compare exactly."""

    eq: Scalar
    gt: str | float
    gte: str | float
    lt: str | float
    lte: str | float


class TagFilter(TypedDict, total=False):
    """Tags of which a memory must have all, at least one, or none."""

    all: list[str]
    any: list[str]
    none: list[str]


class Filter(TypedDict, total=False):
    """Conditions that must all hold. A key of `metadata` is a top-level key or a JSON Pointer."""

    tags: TagFilter
    created_at_ms: Range
    updated_at_ms: Range
    metadata: Mapping[str, Scalar | Range]
