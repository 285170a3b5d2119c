"""Decides whether a node belongs to a client's cluster or fleet, since an address can pass to another."""

import re
from collections.abc import Sequence
from typing import NamedTuple, Self

from ._node import Address
from ._slots import ALL_SLOTS, SlotSet, parse_slots

_FIELDS = re.compile(
    r"relaymem_cluster_id:(\S+)\r\nrelaymem_slots:(\S*)\r\nrelaymem_addresses:(\S+)"
    r"(?:\r\nrelaymem_restored_from:(\S+))?"
)
_ZONES = re.compile(r"relaymem_zones:(\S+)")
_DRAINED_ZONES = re.compile(r"relaymem_drained_zones:(\S+)")


class ClusterIdentity(NamedTuple):
    """What a node states about its own cluster in `CLUSTER INFO`."""

    cluster_id: str
    slots: SlotSet
    addresses: list[Address]
    # `cluster_id`, and the id of the cluster whose backup the node restored, if any.
    lineage: set[str]
    zones: dict[Address, str]
    drained_zones: list[str]

    @classmethod
    def parse(cls, cluster_info: str) -> Self | None:
        """Return None for a node of a release without these fields."""
        fields = _FIELDS.search(cluster_info)
        if fields is None:
            return None
        addresses = [Address.parse(text) for text in fields[3].split(",")]
        zones = dict(zip(addresses, _parse_list(_ZONES, cluster_info), strict=False))
        lineage = {fields[1], fields[4] or fields[1]}
        return cls(
            fields[1], parse_slots(fields[2]), addresses, lineage, zones, _parse_list(_DRAINED_ZONES, cluster_info)
        )


class KnownCluster:
    """A cluster's entry in the latest layout, and the latest `identity` that one of its admitted nodes stated."""

    def __init__(self, key: bytes) -> None:
        """`key` is a hash of the cluster's name."""
        self.key = key
        self.slots: SlotSet = 0
        self.listed_addresses: Sequence[Address] = []
        self.identity: ClusterIdentity | None = None
        # The admitted ids and those of the sources of their backups. Only a restore adds any.
        self._lineage: set[str] = set()

    def has_majority_of(self, addresses: Sequence[Address]) -> bool:
        return 2 * sum(address in self.listed_addresses for address in addresses) > len(addresses)

    def may_own(self, slots: SlotSet) -> bool:
        """Slots may have moved since the layout was read, but a cluster that was created anew claims all of them."""
        return slots == self.slots if slots == ALL_SLOTS else bool(slots & self.slots)

    def admit_identity(self, identity: ClusterIdentity) -> bool:
        """Admit the known id. A new one needs this cluster's slots, and a majority at the listed addresses.

        Except at the first contact with a cluster of the fleet, a restore must also relate it to the known one.
        """
        has_known_id = self.identity is not None and self.identity.cluster_id == identity.cluster_id
        is_related = not self._lineage or not self._lineage.isdisjoint(identity.lineage)
        is_admitted = has_known_id or (
            is_related and self.may_own(identity.slots) and self.has_majority_of(identity.addresses)
        )
        if is_admitted:
            self.record_identity(identity)
        return is_admitted

    def record_identity(self, identity: ClusterIdentity) -> None:
        self.identity = identity
        self._lineage |= identity.lineage


def _parse_list(field: re.Pattern[str], cluster_info: str) -> list[str]:
    match = field.search(cluster_info)
    return match[1].split(",") if match else []
