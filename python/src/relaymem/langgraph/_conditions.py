"""LangGraph's filters. The cluster preselects the records, and the client decides exactly.

The cluster cannot compare arrays or objects, and does not see a value that is too large for the metadata.
"""

import operator
from collections.abc import Iterator, Mapping
from itertools import islice
from typing import Any, NamedTuple

from .._encoding import format_json
from .._results import decode_metadata
from ._records import LARGE_TAG

_ORDERINGS = {"gt": operator.gt, "gte": operator.ge, "lt": operator.lt, "lte": operator.le}
_OPERATORS = {"eq", "ne", *_ORDERINGS}
_MAX_COMPARISON_COUNT = 16
_ABSENT = object()


class Condition(NamedTuple):
    """A comparison of the member at `path`. It fails if the member is absent, also with `ne`."""

    path: tuple[str, ...]
    operator: str
    operand: Any

    def matches_value(self, value: Any) -> bool:
        for key in self.path:
            value = value.get(key, _ABSENT) if isinstance(value, dict) else _ABSENT
        if value is _ABSENT:
            return False
        if self.operator in _ORDERINGS:
            return _get_json_type(value) is _get_json_type(self.operand) and bool(
                _ORDERINGS[self.operator](value, self.operand)
            )
        return _is_json_equal(value, self.operand) == (self.operator == "eq")


def parse_conditions(value_filter: Mapping[str, Any] | None) -> list[Condition]:
    """Return the conditions that must all hold, with their operands as they would be read from JSON."""
    return list(_parse_members((), decode_metadata(format_json(value_filter).decode()))) if value_filter else []


def matches_conditions(value: object, conditions: list[Condition]) -> bool:
    return all(condition.matches_value(value) for condition in conditions)


def create_preselection(conditions: list[Condition]) -> dict[str, Any]:
    """Return a filter of the API that every record with a matching value satisfies."""
    comparisons = (comparison for condition in conditions for comparison in _list_comparisons(condition))
    filters = [
        {"metadata": {"/value" + "".join(map(_format_pointer_token, path)): {name: operand}}}
        for path, name, operand in islice(comparisons, _MAX_COMPARISON_COUNT)
    ]
    return {"or": [{"tags": {"all": [LARGE_TAG]}}, {"and": filters}]} if filters else {}


def _parse_members(path: tuple[str, ...], members: dict[str, Any]) -> Iterator[Condition]:
    for key, operand in members.items():
        if path and key.startswith("$"):
            if key[1:] not in _OPERATORS:
                raise ValueError(f"Unsupported operator: {key}")
            if key[1:] in _ORDERINGS and _get_json_type(operand) not in (float, str):
                raise ValueError(f"the operand of {key} must be a number or a string, got {operand!r}")
            yield Condition(path, key[1:], operand)
        elif isinstance(operand, dict):
            yield from _parse_members((*path, key), operand)
        else:
            yield Condition((*path, key), "eq", operand)


def _list_comparisons(condition: Condition) -> Iterator[Condition]:
    path, name, operand = condition
    is_container = isinstance(operand, dict | list)
    if name == "ne" or is_container:
        yield Condition(path, "exists", True)
    if not is_container:
        yield condition
    elif name == "eq":
        for key, member in operand.items() if isinstance(operand, dict) else enumerate(operand):
            yield from _list_comparisons(Condition((*path, str(key)), name, member))


def _format_pointer_token(key: str) -> str:
    return "/" + key.replace("~", "~0").replace("/", "~1")


def _get_json_type(value: object) -> type:
    return float if type(value) is int else type(value)


def _is_json_equal(first: Any, second: Any) -> bool:
    """Unlike `==`, this tells `true` from 1."""
    if _get_json_type(first) is not _get_json_type(second):
        return False
    if isinstance(first, dict):
        return first.keys() == second.keys() and all(_is_json_equal(first[key], second[key]) for key in first)
    if isinstance(first, list):
        return len(first) == len(second) and all(map(_is_json_equal, first, second))
    return bool(first == second)
