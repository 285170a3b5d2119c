"""Lists the namespaces of all clusters in one order."""

import re

from redis.crc import key_slot

from ._encoding import encode_options
from ._plans import Plan, Request, send_requests
from ._routing import Cluster, Topology

MAX_PAGE_SIZE = 1000

_HASH_TAG = re.compile(r"[^{]*\{[^}]+\}")


def has_hash_tag(prefix: str) -> bool:
    """Return whether all namespaces that start with `prefix` have its slot."""
    return _HASH_TAG.match(str(prefix)) is not None


class NamespaceListing:
    """Merges the pages of the clusters that can have a name with `prefix`. It holds at most one page of each."""

    def __init__(self, topology: Topology, prefix: str, page_size: int = MAX_PAGE_SIZE) -> None:
        clusters = [topology.get_cluster(key_slot(prefix.encode()))] if has_hash_tag(prefix) else topology.clusters
        self._prefix = prefix
        self._page_size = page_size
        self._cursors: dict[Cluster, str | None] = dict.fromkeys(clusters)
        self._boundary: str | None = None
        self._buffered_names: list[str] = []

    def fetch_names(self) -> Plan[list[str]]:
        """Return the next names in order, or an empty list after the last."""
        names: list[str] = []
        while self._cursors and not names:
            yield from self._fetch_pages([key for key, cursor in self._cursors.items() if cursor == self._boundary])
            # A cursor is the last name of its page, so no cluster has an unread name up to the lowest one.
            boundary = self._boundary = min(filter(None, self._cursors.values()), default=None)
            names = sorted(name for name in self._buffered_names if boundary is None or name <= boundary)
            self._buffered_names = [name for name in self._buffered_names if boundary is not None and name > boundary]
        return names

    def _fetch_pages(self, clusters: list[Cluster]) -> Plan[None]:
        arguments = ["MEM.NAMESPACES", self._prefix, *encode_options(limit=self._page_size, cursor=self._boundary)]
        replies = yield from send_requests([Request(arguments, cluster=cluster) for cluster in clusters], list)
        for cluster, (_, cursor, names) in zip(clusters, replies, strict=True):
            self._buffered_names += map(bytes.decode, names)
            if cursor is None:
                del self._cursors[cluster]
            else:
                self._cursors[cluster] = cursor.decode()
