"""Lists the namespaces of all clusters in one order."""

from bisect import bisect_right

from redis.crc import key_slot

from ._coverage import ask_slot_owners
from ._encoding import encode_options
from ._plans import Plan
from ._routing import Topology
from ._slots import SlotSet, compute_prefix_slots

MAX_PAGE_SIZE = 1000


class NamespaceListing:
    """Merges the pages of the clusters that can have a name with `prefix`. It holds at most one page of each.

    A slot that moves continues at its cursor on the new owner.
    """

    def __init__(self, topology: Topology, prefix: str, page_size: int = MAX_PAGE_SIZE) -> None:
        self._topology = topology
        self._prefix = prefix
        self._page_size = page_size
        self._slots_by_cursor: dict[str, SlotSet] = {"": compute_prefix_slots(prefix)}
        self._buffered_names: list[str] = []

    def fetch_names(self) -> Plan[list[str]]:
        """Return the next names in order, or an empty list after the last."""
        names: list[str] = []
        while self._slots_by_cursor and not names:
            yield from self._fetch_pages(min(self._slots_by_cursor))
            # A cursor is the last name of its page, so no slot has an unread name up to the lowest one.
            boundary = min(self._slots_by_cursor, default=None)
            names = sorted(self._buffered_names)
            end_index = len(names) if boundary is None else bisect_right(names, boundary)
            names, self._buffered_names = names[:end_index], names[end_index:]
        return names

    def _fetch_pages(self, cursor: str) -> Plan[None]:
        slots = self._slots_by_cursor.pop(cursor)
        arguments = ["MEM.NAMESPACES", self._prefix, *encode_options(limit=self._page_size, cursor=cursor or None)]
        prefix_slots = compute_prefix_slots(self._prefix)
        for next_cursor, names, covered_slots in (yield from ask_slot_owners(self._topology, arguments, slots)):
            has_other_slots = covered_slots & prefix_slots & ~slots
            self._buffered_names += map(
                bytes.decode, (name for name in names if slots >> key_slot(name) & 1) if has_other_slots else names
            )
            if next_cursor is not None and covered_slots & slots:
                key = next_cursor.decode()
                self._slots_by_cursor[key] = self._slots_by_cursor.get(key, 0) | covered_slots & slots
