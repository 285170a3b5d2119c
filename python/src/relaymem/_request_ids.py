"""Request ids. The standard library has UUIDv7 only from Python 3.14."""

import os
import time

_VERSION_AND_VARIANT_BITS = 0x7 << 76 | 0b10 << 62
_RANDOM_MASK = 0x0FFF_3FFF_FFFF_FFFF_FFFF


def generate_request_id() -> str:
    """Return a UUIDv7. Its timestamp lets a cluster refuse a retry whose first result it no longer has."""
    timestamp_ms = time.time_ns() // 1_000_000
    digits = f"{timestamp_ms << 80 | _VERSION_AND_VARIANT_BITS | int.from_bytes(os.urandom(10)) & _RANDOM_MASK:032x}"
    return f"{digits[:8]}-{digits[8:12]}-{digits[12:16]}-{digits[16:20]}-{digits[20:]}"
