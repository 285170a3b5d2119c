"""The rules of probes, without I/O: whom to ask, how long to wait, and when a result is linearizable."""

import struct
from collections.abc import Hashable, Iterable, Mapping
from typing import Any, Generic, NamedTuple, Self, TypeVar

_HEADER = struct.Struct(">QBBB")
_LEADER_FLAG = 1
_NO_INDEX = 2**63 - 1

_SLOW_NETWORK_S = 0.001
"""From this round trip on, waiting for a node costs more than waking all of them."""

_MIN_TIMEOUT_S = 0.02
_TIMEOUT_ROUND_TRIPS = 3

NodeT = TypeVar("NodeT", bound=Hashable)


class Report(NamedTuple):
    """A node's report on one namespace, or on none."""

    context_hash: int
    node_id: int
    majority: int
    is_leader: bool
    write_index: int

    @classmethod
    def decode(cls, data: bytes) -> Self:
        context_hash, node_id, node_count, flags = _HEADER.unpack_from(data)
        write_index = int.from_bytes(data[_HEADER.size :]) if len(data) > _HEADER.size else _NO_INDEX
        return cls(context_hash, node_id, node_count // 2 + 1, bool(flags & _LEADER_FLAG), write_index)


class Reporter(NamedTuple):
    """What is known about a node that answers probes."""

    last_report: Report
    round_trip_s: float


def confirms_result(own_report: Report, result_index: int, other_reports: Iterable[Report]) -> bool:
    """Return whether the result that came with `own_report` is linearizable."""
    reports = [report for report in (own_report, *other_reports) if report.context_hash == own_report.context_hash]
    confirmations = [report for report in reports if report.write_index <= result_index]
    counted_reports = reports if any(report.is_leader for report in confirmations) else confirmations
    return len({report.node_id for report in counted_reports}) >= own_report.majority


class ProbeRound(Generic[NodeT]):
    """One recall on `server` and its probes to `targets`. A round never serves another recall."""

    def __init__(self, server: NodeT, targets: list[NodeT], timeout_s: float) -> None:
        self.server = server
        self.targets = targets
        self.timeout_s = timeout_s
        self.pending_nodes = {server, *targets}
        self._reports: dict[NodeT, Report] = {}
        self._result: Any = None

    @classmethod
    def plan(cls, server: NodeT, reporters: Mapping[NodeT, Reporter], *, is_repeat: bool) -> Self | None:
        """Return None unless `reporters` includes `server` and a majority. Addresses of one node count once."""
        if server not in reporters:
            return None
        own_report = reporters[server].last_report
        nodes_by_id = {reporter.last_report.node_id: node for node, reporter in reporters.items()}
        others = [node for node_id, node in nodes_by_id.items() if node_id != own_report.node_id]
        required_count = own_report.majority - 1
        if len(others) < required_count:
            return None
        round_trip_s = sorted(reporters[node].round_trip_s for node in (server, *others))[required_count]
        knows_leader = any(reporter.last_report.is_leader for reporter in reporters.values())

        def compute_rank(node: NodeT) -> tuple[bool, bool, float]:
            report, node_round_trip_s = reporters[node]
            return not report.is_leader, report.context_hash != own_report.context_hash, node_round_trip_s

        if round_trip_s < _SLOW_NETWORK_S and knows_leader and not is_repeat:
            others = sorted(others, key=compute_rank)[:required_count]
            round_trip_s = max(reporters[node].round_trip_s for node in (server, *others))
        return cls(server, others, max(_MIN_TIMEOUT_S, _TIMEOUT_ROUND_TRIPS * round_trip_s))

    def record_reply(self, node: NodeT, report: Report, result: Any = None) -> None:
        self.pending_nodes.remove(node)
        self._reports[node] = report
        if node == self.server:
            self._result = result

    def record_failure(self, node: NodeT) -> None:
        self.pending_nodes.remove(node)

    def find_confirmed_result(self) -> Any:
        """Return the recall's reply, or None while it is missing or unconfirmed."""
        if self._result is None:
            return None
        is_confirmed = confirms_result(self._reports[self.server], self._result[0], self._reports.values())
        return self._result if is_confirmed else None
