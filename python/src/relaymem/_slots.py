"""Sets of hash slots, each as an integer with one bit for each slot."""

import re
from typing import TypeAlias

from redis.crc import REDIS_CLUSTER_HASH_SLOTS, key_slot

SlotSet: TypeAlias = int

ALL_SLOTS: SlotSet = (1 << REDIS_CLUSTER_HASH_SLOTS) - 1

_HASH_TAG = re.compile(r"[^{]*\{[^}]+\}")


def create_slot_range(first_slot: int, last_slot: int) -> SlotSet:
    return (2 << last_slot) - (1 << first_slot)


def parse_slots(text: str) -> SlotSet:
    """Return the slots of a text such as `0-99,200`, which may be empty."""
    ranges = (bounds.split("-") for bounds in text.split(",") if bounds)
    return sum(create_slot_range(int(bounds[0]), int(bounds[-1])) for bounds in ranges)


def compute_prefix_slots(prefix: str) -> SlotSet:
    """Return the slots of the namespaces that start with `prefix`: one if it has a whole hash tag, or else all."""
    return 1 << key_slot(prefix.encode(errors="replace")) if _HASH_TAG.match(str(prefix)) else ALL_SLOTS
