"""Selects the node of one cluster for each attempt."""

import math
import time

from ._budget import RetryBudget
from ._identity import KnownCluster
from ._node import Node

_MAX_PREFERRED_EXCESS = 4
"""A recall leaves its preferred node if that has so many more of this client's requests than another node."""

_FORWARDING_DELAY_S = 0.2
"""Exceeds an election, after which the other nodes no longer name a failed leader."""


class Cluster(KnownCluster):
    """The nodes that replicate a set of slots, and their presumed leader."""

    leader: Node

    def __init__(self, key: bytes) -> None:
        super().__init__(key)
        self.nodes: list[Node] = []
        self.local_nodes: list[Node] = []
        self.undrained_nodes: list[Node] = []
        # Not shared, so that a failed cluster cannot use up the retries of the others.
        self.budget = RetryBudget()
        self._forwarding_time = math.inf

    def select_node(self, slot: int, previous: Node | None, *, is_write: bool) -> Node:
        """Return the leader for a write, and for a recall a node of the client's zone, or else of an undrained one.

        Within a zone, all clients prefer one node, so that their recalls share its barrier rounds. Otherwise the
        recalls of one slot prefer one node, whose CPU caches then hold its data.
        """
        if is_write and not self.leader.has_failed():
            self._forwarding_time = math.inf
            return self.leader
        if is_write and self.forwards_writes():
            self.leader.start_recovery_check()
            followers = [node for node in self.nodes if node is not self.leader]
            if followers and (node := _select_usable_node(followers, slot, previous)):
                return node
        elif is_write and not self.leader.is_excluded(is_write=True):
            return self.leader
        for nodes, first_index in (self.local_nodes, 0), (self.undrained_nodes, slot), (self.nodes, slot):
            if nodes and (node := _select_usable_node(nodes, first_index, previous)):
                return node
        nodes = self.nodes
        return nodes[(nodes.index(previous) + 1 if previous in nodes else slot) % len(nodes)]

    def replace_leader(self, leader: Node) -> None:
        if leader is not self.leader:
            self._forwarding_time = math.inf
        self.leader = leader

    def record_named_leader(self, leader: Node) -> None:
        """Adopt the `leader` that a redirect names."""
        self.replace_leader(leader)
        if leader.has_failed():
            self._forwarding_time = min(self._forwarding_time, time.monotonic() + _FORWARDING_DELAY_S)

    def forwards_writes(self) -> bool:
        """Return whether the other nodes keep naming a leader that this client cannot reach."""
        return self.leader.has_failed() and time.monotonic() >= self._forwarding_time

    def find_reporting_leader(self) -> Node | None:
        for node in self.nodes:
            if (reporter := node.probe_pool.reporter) and reporter.last_report.is_leader:
                return node
        return None


def _select_usable_node(nodes: list[Node], first_index: int, previous: Node | None) -> Node | None:
    """Return the preferred node unless it is excluded or much busier than another."""
    start_index = (nodes.index(previous) + 1 if previous in nodes else first_index) % len(nodes)
    preferred = nodes[start_index]
    active_count = len(preferred.active_calls)
    if active_count >= _MAX_PREFERRED_EXCESS:
        for node in nodes:
            if len(node.active_calls) <= active_count - _MAX_PREFERRED_EXCESS and not node.has_failed():
                return node
    if not preferred.has_failed():
        return preferred
    candidates = nodes[start_index:] + nodes[:start_index]
    return next((node for node in candidates if not node.is_excluded(is_write=False)), None)
