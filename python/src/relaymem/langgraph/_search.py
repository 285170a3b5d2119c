"""Finds the best items of a namespace and its descendants: the nearest to a vector, or else the newest."""

import math
import operator
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from typing import Any, TypeAlias

from .._changes import Vector
from .._encoding import encode_options
from .._namespaces import NamespaceListing
from .._plans import Plan, Request, gather_plans, send_request, send_requests
from ._conditions import Condition, create_preselection, matches_conditions
from ._records import PART_TAG, Record

_MAX_RESULT_COUNT = 1000
_GROWTH_FACTOR = 4

_GROUP_SIZE = 10
"""So many namespaces are searched in full at once."""

Rank: TypeAlias = tuple[float, ...]
"""Higher is better."""


class ItemSearch(ABC):
    """The exact best `count` items that satisfy `conditions`."""

    def __init__(self, conditions: list[Condition], count: int) -> None:
        self._conditions = conditions
        self._count = count
        self._preselection = create_preselection(conditions)

    def find_records(self, root_name: str | None, listing: NamespaceListing) -> Plan[list[Record]]:
        """Return one record of each item, best first. `root_name` is searched while `listing` looks for others."""
        plans: list[Plan[Any]] = [listing.fetch_names(), *([self._search_namespace(root_name)] if root_name else [])]
        names, *root_results = yield from gather_plans(plans)
        best: list[Record] = root_results[0] if root_results else []
        while names:
            best = yield from self._search_namespaces([name for name in names if name != root_name], best)
            names = yield from listing.fetch_names()
        return best

    def _search_namespaces(self, names: list[str], best: list[Record]) -> Plan[list[Record]]:
        """One row of each namespace bounds its ranks, so only those that can improve `best` are searched in full."""
        bounds: Sequence[Rank | None] = [(math.inf,)] * len(names)
        if len(names) > _GROUP_SIZE:
            bounds = yield from self._fetch_bounds(names)
        candidates = sorted((bound, name) for bound, name in zip(bounds, names, strict=True) if bound)
        while candidates and not self._is_final(best, candidates[-1][0]):
            group, candidates[-_GROUP_SIZE:] = candidates[-_GROUP_SIZE:], []
            results = yield from gather_plans(self._search_namespace(name) for _, name in group)
            best = self._select_best([*best, *(record for records in results for record in records)])
        return best

    def _is_final(self, best: list[Record], bound: Rank) -> bool:
        return len(best) == self._count and self._get_rank(best[-1]) >= bound

    def _select_best(self, records: Iterable[Record]) -> list[Record]:
        items: dict[tuple[str, str], Record] = {}
        for record in sorted(records, key=self._get_rank, reverse=True):
            items.setdefault((record.name, record.key), record)
        return list(items.values())[: self._count]

    def _filter_records(self, records: list[Record]) -> Plan[list[Record]]:
        if not self._conditions:
            return records
        loaded = yield from gather_plans(record.load_item() for record in records if record.value is None)
        return [
            record
            for record in (*records, *loaded)
            if record is not None and matches_conditions(record.value, self._conditions)
        ]

    def _fetch_page(
        self, name: str, where: Any, limit: int, cursor: str | None
    ) -> Plan[tuple[list[Record], str | None]]:
        options = encode_options(where=where, limit=limit, cursor=cursor, with_all_fields=True)
        _, next_cursor, rows = yield from send_request(Request(["MEM.LIST", name, *options]))
        # Without this prefix, a page fails if it could repeat a memory that is rewritten often.
        next_cursor = next_cursor and "duplicates:" + next_cursor.decode().removeprefix("duplicates:")
        return [Record(name, row) for row in rows], next_cursor

    @abstractmethod
    def _get_rank(self, record: Record) -> Rank: ...

    @abstractmethod
    def _fetch_bounds(self, names: list[str]) -> Plan[list[Rank | None]]:
        """Return for each namespace a rank that none of its items exceeds, or None if no item matches."""

    @abstractmethod
    def _search_namespace(self, name: str) -> Plan[list[Record]]: ...


class NearestSearch(ItemSearch):
    """An item's score is the highest cosine similarity of its vectors, of which it has about `vector_count`."""

    def __init__(self, conditions: list[Condition], count: int, vector: Vector, vector_count: int) -> None:
        super().__init__(conditions, count)
        self._vector = vector
        self._vector_count = vector_count
        self._options = encode_options(vector=vector, where=self._preselection or None)

    def _get_rank(self, record: Record) -> Rank:
        return (record.score or 0.0,)

    def _fetch_bounds(self, names: list[str]) -> Plan[list[Rank | None]]:
        requests = (Request(["MEM.SEARCH", name, *self._options, "K", "1"]) for name in names)
        return send_requests(requests, lambda reply: (float(reply[2][0][5]),) if reply[2] else None)

    def _search_namespace(self, name: str) -> Plan[list[Record]]:
        k = self._count * self._vector_count
        while True:
            k = min(k, _MAX_RESULT_COUNT)
            _, _, rows = yield from send_request(Request(["MEM.SEARCH", name, *self._options, "K", k, "FULL"]))
            best = self._select_best((yield from self._filter_records([Record(name, row) for row in rows])))
            if len(best) == self._count or len(rows) < k:
                return best
            if k == _MAX_RESULT_COUNT:
                return (yield from self._scan_namespace(name))
            k *= _GROWTH_FACTOR

    def _scan_namespace(self, name: str) -> Plan[list[Record]]:
        """Compute the scores in the client, because the cluster returns no rows beyond the nearest 1,000."""
        best: list[Record] = []
        cursor = None
        while True:
            records, cursor = yield from self._fetch_page(name, self._preselection, _MAX_RESULT_COUNT, cursor)
            for record in records:
                record.score = _compute_similarity(self._vector, record.vector)
            matches = yield from self._filter_records([record for record in records if record.score is not None])
            best = self._select_best([*best, *matches])
            if cursor is None:
                return best


class NewestSearch(ItemSearch):
    """Orders by the last put. A list is ordered by version, which a TTL refresh also raises."""

    def __init__(self, conditions: list[Condition], count: int) -> None:
        super().__init__(conditions, count)
        self._where = {**self._preselection, "tags": {"none": [PART_TAG]}}

    def _get_rank(self, record: Record) -> Rank:
        return record.updated_at_ms, record.put_version

    def _fetch_bounds(self, names: list[str]) -> Plan[list[Rank | None]]:
        options = encode_options(where=self._where, limit=1, with_all_fields=True)
        requests = (Request(["MEM.LIST", name, *options]) for name in names)
        return send_requests(requests, lambda reply: _compute_bound(Record("", reply[2][0])) if reply[2] else None)

    def _search_namespace(self, name: str) -> Plan[list[Record]]:
        best: list[Record] = []
        where, limit, cursor = self._where, self._count, None
        while True:
            limit = min(limit, _MAX_RESULT_COUNT)
            records, cursor = yield from self._fetch_page(name, where, limit, cursor)
            best = self._select_best([*best, *(yield from self._filter_records(records))])
            if cursor is None or self._is_final(best, _compute_bound(records[-1])):
                return best
            if len(best) == self._count:
                where = {**self._where, "updated_at_ms": {"gte": best[-1].updated_at_ms}}
            limit *= _GROWTH_FACTOR


def _compute_bound(record: Record) -> Rank:
    """Return a rank that neither `record` nor any later row of its list exceeds."""
    return record.written_at_ms, record.version


def _compute_similarity(first: Vector, second: Vector) -> float | None:
    if len(second) == 0:
        return None
    return float(sum(map(operator.mul, first, second)) / (math.hypot(*first) * math.hypot(*second)))
