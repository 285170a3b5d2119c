"""The results of requests, and their decoding from RESP replies."""

import json
import struct
from dataclasses import dataclass
from decimal import Decimal
from typing import Any

_FLOAT32_BYTES = 4
_BASIC_FIELD_COUNT = 6
_JSON_DECODER = json.JSONDecoder()


@dataclass(slots=True)
class WriteResult:
    """An acknowledged write. `index` is the new version of the `count` memories that it changed, unless refreshed."""

    epoch: int
    index: int
    count: int


@dataclass(slots=True)
class Memory:
    """A recalled memory. Only a search sets `score`, and only `with_all_fields` sets the fields after it."""

    id: str
    version: int
    text: str
    tags: list[str]
    metadata: dict[str, Any] | None
    score: float | None
    vector: list[float] | None = None
    created_at_ms: int | None = None
    updated_at_ms: int | None = None
    expires_at_ms: int | None = None


@dataclass(slots=True)
class Recall:
    """Memories as they were at log index `index`. `cursor` continues a list, and is None on its last page."""

    index: int
    cursor: str | None
    memories: list[Memory]


@dataclass(slots=True)
class NamespacedMemory:
    """A result of a recall over a prefix. `memory` always has its timestamps."""

    namespace: str
    memory: Memory


def decode_namespaced_memory(row: Any) -> NamespacedMemory:
    return NamespacedMemory(row[-1].decode(), _decode_memory(row[:-1]))


def decode_recall(reply: Any) -> Recall:
    index, cursor, rows = reply
    return Recall(index, cursor and cursor.decode(), list(map(_decode_memory, rows)))


def decode_metadata(text: str) -> Any:
    try:
        # Stored metadata has no white space, for which `json.loads` would search.
        return _JSON_DECODER.raw_decode(text)[0]
    except ValueError:
        # `int` refuses a string of over 4,300 digits, which the 16 KiB of metadata can hold.
        return json.loads(text, parse_int=lambda digits: int(Decimal(digits)))


def _decode_memory(row: Any) -> Memory:
    memory_id, version, text, tags, metadata, score = row[:_BASIC_FIELD_COUNT]
    memory = Memory(
        memory_id.decode(),
        version,
        text.decode(),
        tags and list(map(bytes.decode, tags)),
        metadata and decode_metadata(metadata.decode()),
        score and float(score),
    )
    if len(row) > _BASIC_FIELD_COUNT:
        vector, memory.created_at_ms, memory.updated_at_ms, memory.expires_at_ms = row[_BASIC_FIELD_COUNT:]
        memory.vector = vector and list(struct.unpack(f"<{len(vector) // _FLOAT32_BYTES}f", vector))
    return memory
