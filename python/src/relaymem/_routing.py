"""Finds the cluster of a namespace, and the node for each attempt."""

import random
from collections.abc import Sequence
from functools import partial
from typing import Any

from redis.crc import REDIS_CLUSTER_HASH_SLOTS

from ._budget import RetryBudget
from ._credentials import Credentials
from ._errors import ErrorCode, RequestError
from ._identity import KnownClusters, SlotRanges
from ._node import Address, AttemptError, Node, RefusalError
from ._refresher import Refresher

_DISCOVERY_TIMEOUT_S = 3.0

_MAX_PREFERRED_EXCESS = 4
"""A recall leaves its preferred node if that has so many more of this client's requests than another node."""


class Cluster:
    """The nodes that replicate a set of slots, and their presumed leader."""

    def __init__(self, slots: SlotRanges, leader: Node, nodes: list[Node]) -> None:
        self.slots = slots
        self.leader = leader
        self.nodes = nodes
        self.local_nodes: list[Node] = []
        self.undrained_nodes: list[Node] = []
        # Not shared, so that a failed cluster cannot use up the retries of the others.
        self.budget = RetryBudget()

    def select_node(self, slot: int, previous: Node | None, *, is_write: bool) -> Node:
        """Return the leader for a write, and for a recall a node of the client's zone, or else of an undrained one.

        Within a zone, all clients prefer one node, so that their recalls share its barrier rounds. Otherwise the
        recalls of one slot prefer one node, whose CPU caches then hold its data.
        """
        if is_write and not self.leader.is_excluded(is_write=True):
            return self.leader
        for nodes, first_index in (self.local_nodes, 0), (self.undrained_nodes, slot), (self.nodes, slot):
            if nodes and (node := _select_usable_node(nodes, first_index, previous)):
                return node
        nodes = self.nodes
        return nodes[(nodes.index(previous) + 1 if previous in nodes else slot) % len(nodes)]

    def find_reporting_leader(self) -> Node | None:
        for node in self.nodes:
            if (reporter := node.probe_pool.reporter) and reporter.last_report.is_leader:
                return node
        return None


class Topology:
    """All clusters of a fleet, learnt from the first of `seeds` that answers. Connections open on first use."""

    def __init__(self, seeds: Sequence[Address], credentials: Credentials, zone: str | None) -> None:
        self.clusters: list[Cluster] = []
        self._zone = zone
        self._credentials = credentials
        self._seeds = seeds
        self._known_clusters = KnownClusters()
        self._clusters_by_ranges = {
            ranges: self._create_cluster(ranges, addresses) for ranges, addresses in self._fetch_layout(seeds).items()
        }
        self.clusters = list(self._clusters_by_ranges.values())
        # The owner of an unlisted slot is learnt from the first cluster's redirect.
        self._clusters_by_slot = [self.clusters[0]] * REDIS_CLUSTER_HASH_SLOTS
        for ranges, cluster in self._clusters_by_ranges.items():
            for first_slot, last_slot in ranges:
                self._clusters_by_slot[first_slot : last_slot + 1] = [cluster] * (last_slot + 1 - first_slot)
        self._index_members()
        self.refresher = Refresher(self._refresh_nodes)
        self.refresher.start_thread()

    def get_cluster(self, slot: int) -> Cluster:
        return self._clusters_by_slot[slot]

    def record_redirect(self, slot: int, source: Cluster, target: Address) -> Cluster:
        """Return the cluster of `target`. An unknown address is a replacement machine in `source`."""
        members = self._members
        if target not in members:
            self.refresher.request_refresh()
            node = self._create_node(target, source.slots)
            source.nodes = [*source.nodes, node]
            members[target] = source, node
        cluster, leader = members[target]
        cluster.leader = leader
        self._clusters_by_slot[slot] = cluster
        return cluster

    def close(self) -> None:
        self.refresher.stop_thread()
        for cluster in self.clusters:
            for node in cluster.nodes:
                node.close()

    def _create_node(self, address: Address, slots: SlotRanges | None) -> Node:
        return Node(address, self._credentials, partial(self._admit_node, slots))

    def _admit_node(self, slots: SlotRanges | None, cluster_info: str) -> bool:
        is_admitted = self._known_clusters.admit_node(slots, cluster_info)
        self._classify_nodes()
        return is_admitted

    def _classify_nodes(self) -> None:
        drained_zones = self._known_clusters.drained_zones
        for cluster in self.clusters:
            zones = {node: self._known_clusters.get_zone(cluster.slots, node.address) for node in cluster.nodes}
            cluster.undrained_nodes = [
                node for node, zone in zones.items() if drained_zones and zone not in drained_zones
            ]
            cluster.local_nodes = [
                node for node, zone in zones.items() if zone and zone == self._zone and zone not in drained_zones
            ]

    def _create_cluster(self, slots: SlotRanges, addresses: Sequence[Address]) -> Cluster:
        """`addresses` starts with the leader."""
        nodes = [self._create_node(address, slots) for address in addresses]
        # All clients then prefer the same node for a slot, whichever node led when they started.
        return Cluster(slots, nodes[0], sorted(nodes, key=lambda node: node.address))

    def _index_members(self) -> None:
        self._members = {node.address: (cluster, node) for cluster in self.clusters for node in cluster.nodes}
        self._classify_nodes()

    def _refresh_nodes(self) -> None:
        """Adopt the current addresses of each cluster. A removed node's connections close when it is collected."""
        known_addresses = list(self._members)
        random.shuffle(known_addresses)
        try:
            layout = self._fetch_layout([*known_addresses, *self._seeds])
        except RequestError:
            # The requests themselves report that no node answers.
            return
        listed_addresses = {address for addresses in layout.values() for address in addresses}
        for ranges, addresses in layout.items():
            if cluster := self._clusters_by_ranges.get(ranges):
                old_nodes = {node.address: node for node in cluster.nodes}
                nodes = {address: old_nodes.get(address) or self._create_node(address, ranges) for address in addresses}
                # The list may be old, so an unlisted node stays until it fails.
                nodes |= {
                    address: node
                    for address, node in old_nodes.items()
                    if address not in listed_addresses and not node.has_failed()
                }
                cluster.nodes = [nodes[address] for address in sorted(nodes)]
                cluster.leader = nodes.get(cluster.leader.address, nodes[addresses[0]])
        self._index_members()

    def _record_layout(self, reply: Any) -> dict[SlotRanges, Sequence[Address]]:
        """Add the nodes that the `reply` to `CLUSTER SLOTS` omits because its sender does not reach them."""
        layout = _group_slot_ranges(reply)
        for ranges, addresses in layout.items():
            layout[ranges] = list(dict.fromkeys([*addresses, *self._known_clusters.list_members(ranges)]))
        self._known_clusters.layout = layout
        return layout

    def _fetch_layout(self, seeds: Sequence[Address]) -> dict[SlotRanges, Sequence[Address]]:
        failures = []
        for seed in seeds:
            node = self._create_node(seed, None)
            try:
                return self._record_layout(node.execute_command(["CLUSTER", "SLOTS"], _DISCOVERY_TIMEOUT_S))
            except AttemptError as error:
                if isinstance(error, RefusalError) and error.code is ErrorCode.UNAUTHENTICATED:
                    raise RequestError(error.code, str(error)) from None
                failures.append(str(error))
            finally:
                node.close()
        hint = "ca_file must be given if and only if the nodes use TLS"
        raise RequestError(ErrorCode.NO_QUORUM, f"no relaymem RESP port answered: {'; '.join(failures)} ({hint})")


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


def _group_slot_ranges(reply: Any) -> dict[SlotRanges, Sequence[Address]]:
    """Return the addresses of each cluster, the leader first, from the `reply` to `CLUSTER SLOTS`."""
    ranges_by_addresses: dict[Sequence[Address], list[tuple[int, int]]] = {}
    for first_slot, last_slot, *nodes in reply:
        addresses = tuple(Address(host.decode(), port) for host, port, *_ in nodes)
        ranges_by_addresses.setdefault(addresses, []).append((first_slot, last_slot))
    return {tuple(ranges): addresses for addresses, ranges in ranges_by_addresses.items()}
