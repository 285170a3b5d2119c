"""Finds the cluster of a namespace, while machines are replaced and slots move."""

import random
import threading
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from redis.crc import REDIS_CLUSTER_HASH_SLOTS

from ._cluster import Cluster
from ._credentials import Credentials
from ._errors import ErrorCode, RequestError
from ._fork import register_fork_reset
from ._identity import ClusterIdentity
from ._node import Address, AttemptError, Node, RefusalError
from ._refresher import Refresher
from ._slots import create_slot_range

_DISCOVERY_TIMEOUT_S = 3.0
_MAX_UNLISTED_COUNT = 1024

_CLUSTER_KEY_LENGTH = 32
"""A node's id is a hash of its cluster's name, and then its number."""


@dataclass
class _Listing:
    """One cluster in a reply to `CLUSTER SLOTS`. `addresses` starts with the leader."""

    addresses: list[Address]
    ranges: list[tuple[int, int]] = field(default_factory=list)


class Topology:
    """All clusters of a fleet, learnt from the first of `seeds` that answers. Connections open on first use."""

    def __init__(self, seeds: Sequence[Address], credentials: Credentials, zone: str | None) -> None:
        self.clusters: list[Cluster] = []
        """Those with slots. A cluster without any is not listed, and may get slots again."""
        self._unlisted_clusters: list[Cluster] = []
        self._members: dict[Address, tuple[Cluster, Node]] = {}
        self._zone = zone
        self._drained_zones: list[str] = []
        self._credentials = credentials
        self._seeds = seeds
        self._seed_identity: ClusterIdentity | None = None
        self._preferred_source: Address | None = None
        self.reset_after_fork()
        register_fork_reset(self)
        self.adopt_layout(self._fetch_layout(seeds))
        self.refresher = Refresher(self._refresh_layout)
        self.refresher.start_thread()

    def reset_after_fork(self) -> None:
        self._layout_lock = threading.Lock()

    def get_cluster(self, slot: int) -> Cluster:
        return self._clusters_by_slot[slot]

    def record_redirect(self, slot: int, source: Cluster, sender: Address, target: Address, *, is_write: bool) -> None:
        """An unknown `target` is in a new cluster, or for a write possibly a replacement machine in `source`."""
        members = self._members
        if target not in members or members[target][0] is not source:
            self._preferred_source = sender
            self.refresher.request_prompt_refresh()
        if target not in members:
            if not is_write:
                return
            members[target] = source, self._create_node(target, source)
            source.nodes = [*source.nodes, members[target][1]]
        cluster, leader = members[target]
        cluster.record_named_leader(leader)
        self._clusters_by_slot[slot] = cluster

    def adopt_layout(self, reply: Any) -> None:
        """Adopt an admitted node's `reply` to `CLUSTER SLOTS`. A removed node closes when it is collected."""
        listings = _parse_layout(reply)
        listed_addresses = {address for listing in listings.values() for address in listing.addresses}
        with self._layout_lock:
            old_clusters = [*self.clusters, *self._unlisted_clusters]
            clusters = [_find_cluster(old_clusters, key, listings) for key in listings]
            # The owner of an unlisted slot is learnt from the first cluster's redirect.
            clusters_by_slot = [clusters[0]] * REDIS_CLUSTER_HASH_SLOTS
            for cluster, (key, listing) in zip(clusters, listings.items(), strict=True):
                cluster.key = key
                cluster.slots = sum(create_slot_range(*bounds) for bounds in listing.ranges)
                if not old_clusters and self._seed_identity and cluster.may_own(self._seed_identity.slots):
                    cluster.record_identity(self._seed_identity)
                self._update_nodes(cluster, listing.addresses, listed_addresses)
                for first_slot, last_slot in listing.ranges:
                    clusters_by_slot[first_slot : last_slot + 1] = [cluster] * (last_slot + 1 - first_slot)
            self._unlisted_clusters = [old for old in old_clusters if old not in clusters][:_MAX_UNLISTED_COUNT]
            for cluster in self._unlisted_clusters:
                cluster.slots = 0
            self.clusters, self._clusters_by_slot = clusters, clusters_by_slot
            self._members = {node.address: (cluster, node) for cluster in clusters for node in cluster.nodes}
        self._classify_nodes()

    def close(self) -> None:
        self.refresher.stop_thread()
        for cluster in (*self.clusters, *self._unlisted_clusters):
            for node in cluster.nodes:
                node.close()

    def _update_nodes(self, cluster: Cluster, addresses: list[Address], listed_addresses: set[Address]) -> None:
        # A layout omits the nodes that its sender does not reach.
        addresses = list(dict.fromkeys([*addresses, *(cluster.identity.addresses if cluster.identity else [])]))
        cluster.listed_addresses = addresses
        old_nodes = {node.address: node for node in cluster.nodes}
        nodes = {address: old_nodes.get(address) or self._create_node(address, cluster) for address in addresses}
        # The list may be old, so an unlisted node stays until it fails.
        nodes |= {
            address: node
            for address, node in old_nodes.items()
            if address not in listed_addresses and not node.has_failed()
        }
        # All clients then prefer the same node for a slot, whichever node led when they started.
        cluster.nodes = [nodes[address] for address in sorted(nodes)]
        if not old_nodes:
            cluster.leader = nodes[addresses[0]]
        elif cluster.leader.address not in nodes or cluster.leader.has_failed():
            cluster.replace_leader(nodes[addresses[0]])

    def _create_node(self, address: Address, cluster: Cluster | None) -> Node:
        return Node(address, self._credentials, partial(self._admit_node, cluster))

    def _admit_node(self, expected: Cluster | None, cluster_info: str) -> bool:
        """Admit any node before the first layout. `expected` is None if any known cluster may answer."""
        identity = ClusterIdentity.parse(cluster_info)
        if identity is None:
            return True
        candidates = [expected] if expected else [*self.clusters, *self._unlisted_clusters]
        if not candidates:
            self._seed_identity = identity
        elif not any(cluster.admit_identity(identity) for cluster in candidates):
            return False
        self._drained_zones = identity.drained_zones
        self._classify_nodes()
        return True

    def _classify_nodes(self) -> None:
        drained_zones = self._drained_zones
        for cluster in self.clusters:
            zones = {node: cluster.identity and cluster.identity.zones.get(node.address) for node in cluster.nodes}
            cluster.undrained_nodes = [
                node for node, zone in zones.items() if drained_zones and zone not in drained_zones
            ]
            cluster.local_nodes = [
                node for node, zone in zones.items() if zone and zone == self._zone and zone not in drained_zones
            ]

    def _refresh_layout(self) -> None:
        """The sender of a redirect comes first, because clusters that took no part in a move learn of it later."""
        source, self._preferred_source = self._preferred_source, None
        nodes = sorted(
            [node for _, node in [*self._members.values()]], key=lambda node: (node.has_failed(), random.random())
        )
        known_addresses = [node.address for node in nodes]
        # The requests themselves report that no node answers.
        with suppress(RequestError):
            self.adopt_layout(self._fetch_layout([*([source] if source else []), *known_addresses, *self._seeds]))

    def _fetch_layout(self, seeds: Sequence[Address]) -> Any:
        failures = []
        for seed in seeds:
            node = self._create_node(seed, None)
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


def _parse_layout(reply: Any) -> dict[bytes, _Listing]:
    listings: dict[bytes, _Listing] = {}
    for first_slot, last_slot, *nodes in reply:
        addresses = [Address(host.decode(), port) for host, port, *_ in nodes]
        listings.setdefault(nodes[0][2][:_CLUSTER_KEY_LENGTH], _Listing(addresses)).ranges.append(
            (first_slot, last_slot)
        )
    return listings


def _find_cluster(clusters: list[Cluster], key: bytes, listings: dict[bytes, _Listing]) -> Cluster:
    """A cluster that is restored, or that joins a fleet, may get another key, but keeps its addresses and slots."""
    slots = sum(create_slot_range(*bounds) for bounds in listings[key].ranges)
    renamed = (
        cluster
        for cluster in clusters
        if cluster.key not in listings and cluster.slots == slots and cluster.has_majority_of(listings[key].addresses)
    )
    return next((cluster for cluster in clusters if cluster.key == key), None) or next(renamed, None) or Cluster(key)
