"""Usage and quotas of all clusters."""

import json
from dataclasses import dataclass, replace
from typing import Any, Literal

from ._encoding import Arguments
from ._errors import ErrorCode, RequestError
from ._plans import Plan, Request, send_request, send_requests
from ._routing import Topology

_MAX_LIMIT = 1000


@dataclass(frozen=True, slots=True)
class NamespaceUsage:
    """The size of a namespace, and with the order `requests` its requests in the last minute."""

    namespace: str
    bytes: int
    memories: int
    requests: int = 0


@dataclass(frozen=True, slots=True)
class Quota:
    """The limits of a prefix. `total_bytes` is that of the cluster in which its namespaces take the most."""

    prefix: str
    max_bytes: int | None
    max_total_bytes: int | None
    total_bytes: int | None


def fetch_usage(
    topology: Topology, prefix: str = "", *, limit: int = 10, by: Literal["bytes", "requests"] = "bytes"
) -> Plan[list[NamespaceUsage]]:
    """Return the largest or the busiest namespaces with `prefix`. The requests to a node that fails are omitted."""
    if by == "requests" and not 1 <= limit <= _MAX_LIMIT:
        raise RequestError(ErrorCode.INVALID_ARGUMENT, f"limit must be from 1 to {_MAX_LIMIT}, got {limit}")
    arguments: Arguments = ["MEM.USAGE", "PREFIX", prefix, "BY", by, "LIMIT", _MAX_LIMIT if by == "requests" else limit]
    replies = yield from (_ask_nodes if by == "requests" else _ask_clusters)(topology, arguments)
    usages: dict[str, NamespaceUsage] = {}
    for row in (row for reply in replies for row in reply["namespaces"]):
        earlier = usages.get(row["namespace"], NamespaceUsage(row["namespace"], 0, 0))
        sizes = max(earlier.bytes, row["bytes"]), max(earlier.memories, row["memories"])
        usages[earlier.namespace] = NamespaceUsage(earlier.namespace, *sizes, earlier.requests + row.get("requests", 0))
    return sorted(usages.values(), key=lambda usage: (-usage.requests, -usage.bytes, usage.namespace))[:limit]


def set_quota(
    topology: Topology, prefix: str, *, max_bytes: int | None = None, max_total_bytes: int | None = None
) -> Plan[list[Quota]]:
    """Limit each namespace with `prefix`, or all of them in each cluster, and return all quotas. None keeps a limit."""
    arguments: Arguments = ["MEM.QUOTA", prefix]
    for keyword, value in ("MAXBYTES", max_bytes), ("MAXTOTALBYTES", max_total_bytes):
        arguments += [] if value is None else [keyword, value]
    return _send_quota_command(topology, arguments)


def remove_quota(topology: Topology, prefix: str) -> Plan[list[Quota]]:
    """Remove both limits of `prefix`, and return the remaining quotas."""
    return _send_quota_command(topology, ["MEM.QUOTA", prefix, "REMOVE"])


def list_quotas(topology: Topology) -> Plan[list[Quota]]:
    """Return the quotas by prefix. A prefix repeats if the clusters have different limits for it."""
    return _send_quota_command(topology, ["MEM.QUOTAS"])


def _send_quota_command(topology: Topology, arguments: Arguments) -> Plan[list[Quota]]:
    rows = [row for reply in (yield from _ask_clusters(topology, arguments)) for row in reply["quotas"]]
    quotas = [Quota(row["prefix"], row["max_bytes"], row["max_total_bytes"], row["total_bytes"]) for row in rows]
    quotas.sort(key=lambda quota: (quota.prefix, quota.total_bytes or 0))
    return list({replace(quota, total_bytes=None): quota for quota in quotas}.values())


def _refresh_layout(topology: Topology) -> Plan[None]:
    """No redirect would reveal a new cluster."""
    topology.adopt_layout((yield from send_request(Request(["CLUSTER", "SLOTS"]))))


def _ask_clusters(topology: Topology, arguments: Arguments) -> Plan[list[Any]]:
    yield from _refresh_layout(topology)
    return (
        yield from send_requests([Request(arguments, cluster=cluster) for cluster in topology.clusters], json.loads)
    )


def _ask_nodes(topology: Topology, arguments: Arguments) -> Plan[list[Any]]:
    yield from _refresh_layout(topology)
    requests = [
        Request(arguments, cluster=cluster, node=node) for cluster in topology.clusters for node in cluster.nodes
    ]
    outcomes = list(zip(requests, (yield requests), strict=True))
    answered = {request.cluster for request, reply in outcomes if not isinstance(reply, RequestError)}
    for request, reply in outcomes:
        if request.cluster not in answered:
            raise reply
    return [json.loads(reply) for _, reply in outcomes if not isinstance(reply, RequestError)]
