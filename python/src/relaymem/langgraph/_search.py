"""Finds the best items of a namespace and its descendants: the nearest to a vector, or else the newest."""

import math
import operator
from collections.abc import Iterable
from typing import Any

from .._changes import Vector
from .._encoding import encode_options
from .._namespaces import NamespaceListing
from .._plans import Plan, Request, gather_plans, send_request
from .._prefixes import fetch_prefix_rows
from .._routing import Topology
from ._conditions import Condition, create_preselection, matches_conditions
from ._records import PART_TAG, Record

_MAX_RESULT_COUNT = 1000
_GROWTH_FACTOR = 4


class ItemSearch:
    """The exact best `count` items that satisfy `conditions`.

    With `vector`, an item's score is the highest cosine similarity of its vectors. Otherwise the last put orders them.
    """

    def __init__(self, conditions: list[Condition], count: int, vector: Vector | None) -> None:
        self._conditions = conditions
        self._count = count
        self._vector = vector
        self._where = create_preselection(conditions)
        if vector is None:
            self._where["tags"] = {"none": [PART_TAG]}

    def find_records(self, topology: Topology, prefix: str, vector_count: int) -> Plan[list[Record]]:
        """Return one record of each item, best first. An item has about `vector_count` vectors."""
        limit = self._count if self._vector is None else self._count * vector_count
        where = self._where
        best: list[Record] = []
        while True:
            limit = min(limit, _MAX_RESULT_COUNT)
            rows = yield from fetch_prefix_rows(topology, prefix, self._vector, limit, where=where or None)
            records = [Record(row.pop().decode(), row) for row in rows]
            best = yield from self._merge_records(best, records)
            if len(records) < limit or self._is_final(best, records[-1]):
                return best
            if limit < _MAX_RESULT_COUNT:
                limit *= _GROWTH_FACTOR
            elif self._vector is None and records[0].updated_at_ms > records[-1].updated_at_ms:
                where = {**self._where, "updated_at_ms": {"lte": records[-1].updated_at_ms}}
            else:
                return (yield from self._scan_namespaces(NamespaceListing(topology, prefix)))

    def _is_final(self, best: list[Record], last: Record) -> bool:
        return len(best) == self._count and self._get_rank(best[-1]) >= self._get_rank(last)

    def _get_rank(self, record: Record) -> tuple[float, ...]:
        return (record.updated_at_ms, record.version) if self._vector is None else (record.score or 0.0,)

    def _merge_records(self, best: list[Record], records: list[Record]) -> Plan[list[Record]]:
        matches: Iterable[Record] = records
        if self._conditions:
            loaded = yield from gather_plans(record.load_item() for record in records if record.value is None)
            matches = (
                record
                for record in (*records, *loaded)
                if record and matches_conditions(record.value, self._conditions)
            )
        items: dict[tuple[str, str], Record] = {}
        for record in sorted([*matches, *best], key=self._get_rank, reverse=True):
            items.setdefault((record.name, record.key), record)
        return list(items.values())[: self._count]

    def _scan_namespaces(self, listing: NamespaceListing) -> Plan[list[Record]]:
        """Rank all records in the client, because a cluster returns no rows beyond the best 1,000."""
        best: list[Record] = []
        while names := (yield from listing.fetch_names()):
            for name in names:
                best = yield from self._scan_namespace(name, best)
        return best

    def _scan_namespace(self, name: str, best: list[Record]) -> Plan[list[Record]]:
        options: dict[str, Any] = {"where": self._where, "limit": _MAX_RESULT_COUNT, "with_all_fields": True}
        while True:
            _, cursor, rows = yield from send_request(Request(["MEM.LIST", name, *encode_options(**options)]))
            records = [Record(name, row) for row in rows]
            if self._vector is not None:
                for record in records:
                    record.score = _compute_similarity(self._vector, record.vector)
                records = [record for record in records if record.score is not None]
            best = yield from self._merge_records(best, records)
            if cursor is None:
                return best
            # Without this prefix, a page fails if it could repeat a memory that is rewritten often.
            options["cursor"] = "duplicates:" + cursor.decode().removeprefix("duplicates:")


def _compute_similarity(first: Vector, second: Vector) -> float | None:
    if len(second) == 0:
        return None
    return float(sum(map(operator.mul, first, second)) / (math.hypot(*first) * math.hypot(*second)))
