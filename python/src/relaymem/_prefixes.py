"""Recalls over all namespaces with a prefix, in every cluster that can have one."""

from typing import Any

from ._changes import Tags, Vector
from ._coverage import ask_slot_owners
from ._encoding import encode_options
from ._filters import Filter
from ._plans import Plan, Request, send_request
from ._results import NamespacedMemory, decode_namespaced_memory
from ._routing import Topology
from ._slots import ALL_SLOTS, compute_prefix_slots

_VERSION, _SCORE, _UPDATED_AT_MS, _NAMESPACE = 1, 5, 8, 10


def search_prefix(
    topology: Topology,
    prefix: str,
    vector: Vector,
    *,
    k: int = 10,
    tags: Tags | None = None,
    where: Filter | None = None,
    min_score: float | None = None,
    with_all_fields: bool = False,
) -> Plan[list[NamespacedMemory]]:
    """Like `search` by vector, over the namespaces that start with `prefix`. Each is read linearizably by itself."""
    options = {"tags": tags, "where": where, "min_score": min_score, "with_all_fields": with_all_fields}
    return list(map(decode_namespaced_memory, (yield from fetch_prefix_rows(topology, prefix, vector, k, **options))))


def list_prefix(
    topology: Topology,
    prefix: str,
    *,
    limit: int = 10,
    tags: Tags | None = None,
    where: Filter | None = None,
    with_all_fields: bool = False,
) -> Plan[list[NamespacedMemory]]:
    """Return the memories with the highest `updated_at_ms` in the namespaces that start with `prefix`."""
    options = {"tags": tags, "where": where, "with_all_fields": with_all_fields}
    return list(map(decode_namespaced_memory, (yield from fetch_prefix_rows(topology, prefix, None, limit, **options))))


def fetch_prefix_rows(
    topology: Topology, prefix: str, vector: Vector | None, limit: int, **options: Any
) -> Plan[list[Any]]:
    """Return the best `limit` rows of all clusters: the nearest to `vector`, or without one the newest."""
    if vector is None:
        arguments = ["MEM.LISTPREFIX", prefix, *encode_options(limit=limit, **options)]
    else:
        arguments = ["MEM.SEARCHPREFIX", prefix, *encode_options(vector=vector, k=limit, **options)]
    if compute_prefix_slots(prefix) != ALL_SLOTS:
        return list((yield from send_request(Request(arguments)))[2])
    rows = [row for answer in (yield from ask_slot_owners(topology, arguments, ALL_SLOTS)) for row in answer.rows]
    # The sort is stable, so the ties of one namespace keep their order.
    return sorted(rows, key=_get_time_order if vector is None else _get_score_order)[: int(limit)]


def _get_time_order(row: Any) -> Any:
    return -row[_UPDATED_AT_MS], -row[_VERSION], row[_NAMESPACE]


def _get_score_order(row: Any) -> Any:
    return -float(row[_SCORE]), row[_NAMESPACE]
