"""Decides whether a node belongs to a client's cluster or fleet, since an address can pass to another."""

import re
from collections.abc import Mapping, Sequence
from typing import NamedTuple, Self, TypeAlias

from ._node import Address

SlotRanges: TypeAlias = tuple[tuple[int, int], ...]

_FIELDS = re.compile(
    r"relaymem_cluster_id:(\S+)\r\nrelaymem_slots:(\S+)\r\nrelaymem_addresses:(\S+)"
    r"(?:\r\nrelaymem_restored_from:(\S+))?"
)
_ZONES = re.compile(r"relaymem_zones:(\S+)")
_DRAINED_ZONES = re.compile(r"relaymem_drained_zones:(\S+)")


class ClusterIdentity(NamedTuple):
    """What a node states about its own cluster in `CLUSTER INFO`."""

    cluster_id: str
    slots: SlotRanges
    addresses: list[Address]
    # `cluster_id`, and the id of the cluster whose backup the node restored, if any.
    lineage: set[str]
    zones: dict[Address, str]

    @classmethod
    def parse(cls, cluster_info: str) -> Self | None:
        """Return None for a node of a release without these fields."""
        fields = _FIELDS.search(cluster_info)
        if fields is None:
            return None
        ranges = (text.split("-") for text in fields[2].split(","))
        slots = tuple((int(bounds[0]), int(bounds[-1])) for bounds in ranges)
        addresses = [Address.parse(text) for text in fields[3].split(",")]
        zones = dict(zip(addresses, _parse_list(_ZONES, cluster_info), strict=False))
        return cls(fields[1], slots, addresses, {fields[1], fields[4] or fields[1]}, zones)


class KnownClusters:
    """The latest identity of each cluster, and the latest `layout` from an admitted node."""

    def __init__(self) -> None:
        self.layout: Mapping[SlotRanges, Sequence[Address]] = {}
        self.drained_zones: list[str] = []
        self._identities: dict[SlotRanges, ClusterIdentity] = {}
        # The ids of the admitted clusters and of the sources of their backups. Only a restore adds any.
        self._lineages: dict[SlotRanges, set[str]] = {}

    def list_members(self, slots: SlotRanges) -> list[Address]:
        """Return the addresses that the cluster itself last stated. They include nodes that are down."""
        identity = self._identities.get(slots)
        return identity.addresses if identity else []

    def get_zone(self, slots: SlotRanges, address: Address) -> str | None:
        identity = self._identities.get(slots)
        return identity.zones.get(address) if identity else None

    def admit_node(self, expected_slots: SlotRanges | None, cluster_info: str) -> bool:
        """Admit any cluster before the first layout, and then the known id of the same slots.

        A new id needs a majority of its nodes at the known addresses. Except at the first contact with a cluster of the
        fleet, a restore must also relate it to the known one. `expected_slots` is None if any cluster may answer.
        """
        identity = ClusterIdentity.parse(cluster_info)
        if identity is None:
            return True
        if expected_slots not in (None, identity.slots):
            return False
        known = self._identities.get(identity.slots)
        known_count = sum(address in self.layout.get(identity.slots, ()) for address in identity.addresses)
        has_known_id = known is not None and known.cluster_id == identity.cluster_id
        lineage = self._lineages.setdefault(identity.slots, set())
        is_related = not lineage or not lineage.isdisjoint(identity.lineage)
        is_admitted = not self.layout or has_known_id or (is_related and 2 * known_count > len(identity.addresses))
        if is_admitted:
            self._identities[identity.slots] = identity
            lineage.update(identity.lineage)
            self.drained_zones = _parse_list(_DRAINED_ZONES, cluster_info)
        return is_admitted


def _parse_list(field: re.Pattern[str], cluster_info: str) -> list[str]:
    match = field.search(cluster_info)
    return match[1].split(",") if match else []
