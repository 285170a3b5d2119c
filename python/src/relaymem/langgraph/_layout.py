"""Maps LangGraph's namespaces to relaymem's, and lists them."""

import re
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TypeAlias
from urllib.parse import unquote

from langgraph.store.base import InvalidNamespaceError, ListNamespacesOp, MatchCondition

from .._namespaces import MAX_PAGE_SIZE, NamespaceListing
from .._plans import Plan
from .._routing import Topology

Labels: TypeAlias = tuple[str, ...]

_RESERVED_CHARACTER = re.compile(r"[%{}]")
_WILDCARD = "*"


@dataclass(frozen=True)
class Layout:
    """With the defaults, `("memories", "u1", "facts")` is `langgraph/{memories.u1.}facts.`.

    Each label ends in a dot, so a name is a prefix of exactly its descendants' names. The braces are a hash tag: all
    namespaces that share their first `partition_depth` labels are in one cluster.
    """

    prefix: str
    partition_depth: int

    def __post_init__(self) -> None:
        if "{" in self.prefix or "}" in self.prefix:
            raise ValueError(f"prefix must not contain braces, got {self.prefix!r}")
        if self.partition_depth < 1:
            raise ValueError(f"partition_depth must be at least 1, got {self.partition_depth}")

    def encode_name(self, labels: Sequence[str]) -> str:
        if isinstance(labels, str):
            raise InvalidNamespaceError(f"a namespace must be a tuple of labels, got {labels!r}")
        name = self.prefix + "{"
        for depth, label in enumerate(labels, 1):
            if not isinstance(label, str) or not label or "." in label:
                raise InvalidNamespaceError(f"a label must be a non-empty string without periods, got {label!r}")
            name += _RESERVED_CHARACTER.sub(_escape_character, label) + (".}" if depth == self.partition_depth else ".")
        return name

    def decode_names(self, names: Sequence[str]) -> list[Labels]:
        start_index = len(self.prefix) + 1
        namespaces = [tuple(name[start_index:].replace("}", "").split(".")[:-1]) for name in names]
        return [tuple(map(unquote, labels)) for labels in namespaces] if "%" in "".join(names) else namespaces


def list_namespaces(layout: Layout, topology: Topology, operation: ListNamespacesOp) -> Plan[list[Labels]]:
    """Return the namespaces in the order of their names. It stops reading once the requested range is complete."""
    conditions = operation.match_conditions or ()
    prefixes = [tuple(condition.path) for condition in conditions if condition.match_type == "prefix"]
    prefix = prefixes[0] if prefixes else ()
    fixed_labels = prefix[: prefix.index(_WILDCARD)] if _WILDCARD in prefix else prefix
    end_index = operation.offset + operation.limit
    is_each_name_a_result = operation.max_depth is None and all(
        tuple(path) == fixed_labels and match_type == "prefix" for match_type, path in conditions
    )
    page_size = min(end_index, MAX_PAGE_SIZE) if is_each_name_a_result else MAX_PAGE_SIZE
    listing = NamespaceListing(topology, layout.encode_name(fixed_labels), page_size)
    namespaces: dict[Labels, None] = {}
    while len(namespaces) < end_index and (names := (yield from listing.fetch_names())):
        if is_each_name_a_result:
            namespaces |= dict.fromkeys(layout.decode_names(names))
            continue
        for labels in layout.decode_names(names):
            if all(_matches_condition(labels, condition) for condition in conditions):
                namespaces[labels[: operation.max_depth]] = None
                if len(namespaces) == end_index:
                    break
    return list(namespaces)[operation.offset : end_index]


def _matches_condition(labels: Labels, condition: MatchCondition) -> bool:
    length = len(condition.path)
    if condition.match_type not in ("prefix", "suffix"):
        raise ValueError(f"match_type must be prefix or suffix, got {condition.match_type!r}")
    compared_labels = labels[:length] if condition.match_type == "prefix" else labels[len(labels) - length :]
    return len(labels) >= length and all(
        pattern in (_WILDCARD, label) for pattern, label in zip(condition.path, compared_labels, strict=True)
    )


def _escape_character(match: re.Match[str]) -> str:
    return f"%{ord(match[0]):02X}"
