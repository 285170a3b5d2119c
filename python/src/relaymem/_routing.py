"""Finds the cluster of a namespace, and the node for each attempt."""

from collections.abc import Sequence
from typing import Any

from redis.crc import REDIS_CLUSTER_HASH_SLOTS

from ._budget import RetryBudget
from ._errors import ErrorCode, RequestError
from ._node import Address, AttemptError, Node, RefusalError

_DISCOVERY_TIMEOUT_S = 3.0


class Cluster:
    """The nodes that replicate a set of slots, and their presumed leader."""

    def __init__(self, leader: Node, nodes: list[Node]) -> None:
        self.leader = leader
        self.nodes = nodes
        # Not shared, so that a failed cluster cannot use up the retries of the others.
        self.budget = RetryBudget()

    def select_node(self, slot: int, previous: Node | None, *, is_write: bool) -> Node:
        """Return the leader for a write. Recalls of one slot prefer one node, whose CPU caches then hold its data."""
        if is_write and not self.leader.is_excluded(is_write=True):
            return self.leader
        nodes = self.nodes
        start_index = (nodes.index(previous) + 1 if previous in nodes else slot) % len(nodes)
        candidates = nodes[start_index:] + nodes[:start_index]
        return next((node for node in candidates if not node.is_excluded(is_write=False)), candidates[0])


class Topology:
    """All clusters of a fleet, learnt from the first of `seeds` that answers. Connections open on first use."""

    def __init__(self, seeds: Sequence[Address], credentials: dict[str, Any]) -> None:
        self._credentials = credentials
        self.clusters: list[Cluster] = []
        self._members: dict[Address, tuple[Cluster, Node]] = {}
        slot_ranges = [
            (first_slot, last_slot, self._add_cluster([Address(host.decode(), port) for host, port, *_ in nodes]))
            for first_slot, last_slot, *nodes in self._fetch_slot_ranges(seeds)
        ]
        # The owner of an unlisted slot is learnt from the first cluster's redirect.
        self._clusters_by_slot = [self.clusters[0]] * REDIS_CLUSTER_HASH_SLOTS
        for first_slot, last_slot, cluster in slot_ranges:
            self._clusters_by_slot[first_slot : last_slot + 1] = [cluster] * (last_slot + 1 - first_slot)

    def get_cluster(self, slot: int) -> Cluster:
        return self._clusters_by_slot[slot]

    def record_redirect(self, slot: int, source: Cluster, target: Address) -> Cluster:
        """Return the cluster of `target`. An unknown address is a replacement machine in `source`."""
        if target not in self._members:
            node = Node(target, self._credentials)
            source.nodes = [*source.nodes, node]
            self._members[target] = source, node
        cluster, leader = self._members[target]
        cluster.leader = leader
        self._clusters_by_slot[slot] = cluster
        return cluster

    def close(self) -> None:
        for cluster in self.clusters:
            for node in cluster.nodes:
                node.close()

    def _add_cluster(self, addresses: list[Address]) -> Cluster:
        """`addresses` starts with the leader. A cluster with several slot ranges is added once."""
        if addresses[0] not in self._members:
            nodes = [Node(address, self._credentials) for address in addresses]
            # All clients then prefer the same node for a slot, whichever node led when they started.
            cluster = Cluster(nodes[0], sorted(nodes, key=lambda node: node.address))
            self.clusters.append(cluster)
            self._members.update({node.address: (cluster, node) for node in nodes})
        return self._members[addresses[0]][0]

    def _fetch_slot_ranges(self, seeds: Sequence[Address]) -> Any:
        failures = []
        for seed in seeds:
            node = Node(seed, self._credentials)
            try:
                return node.execute_command(["CLUSTER", "SLOTS"], _DISCOVERY_TIMEOUT_S)
            except AttemptError as error:
                if isinstance(error, RefusalError) and error.code is ErrorCode.UNAUTHENTICATED:
                    raise RequestError(error.code, str(error)) from None
                failures.append(str(error))
            finally:
                node.close()
        hint = "ca_file must be given if and only if the nodes use TLS"
        raise RequestError(ErrorCode.NO_QUORUM, f"no relaymem RESP port answered: {'; '.join(failures)} ({hint})")
