"""Lists the namespaces of all clusters in one order."""

from collections.abc import Iterable

from ._encoding import encode_options
from ._plans import Plan, Request, send_requests
from ._routing import Cluster

MAX_PAGE_SIZE = 1000


class NamespaceListing:
    """Merges the pages of `clusters`. It holds at most one page of each."""

    def __init__(self, clusters: Iterable[Cluster], prefix: str, page_size: int = MAX_PAGE_SIZE) -> None:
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
