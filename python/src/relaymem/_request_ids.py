"""Request ids. The standard library has UUIDv7 only from Python 3.14."""

import secrets
import time
import uuid

_VERSION_AND_VARIANT_BITS = 0x7 << 76 | 0b10 << 62
_RANDOM_MASK = 0x0FFF_3FFF_FFFF_FFFF_FFFF


def generate_request_id() -> str:
    """Return a UUIDv7. Its timestamp lets a cluster refuse a retry whose first result it no longer has."""
    timestamp_ms = time.time_ns() // 1_000_000
    return str(uuid.UUID(int=timestamp_ms << 80 | _VERSION_AND_VARIANT_BITS | secrets.randbits(80) & _RANDOM_MASK))
