"""Stores an item as one or more memories, called records, which are always written together.

| Field of record `i` | Content |
|---|---|
| id | For record 0 the key, or `#HASH` of a long one. For the others `#HASH/i`. |
| vector | That of the `i`th indexed text |
| text | The `i`th chunk of the JSON of a value that is too large for the metadata |
| metadata | `value` unless it is too large; `key` unless it is the id; `ttl_ms`; `record_count` if above 1 |
| tags | `part` if `i` is positive; `large` |
"""

import hashlib
import struct
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from itertools import zip_longest
from typing import Any

from langgraph.store.base import PutOp

from .._changes import Change, Forget, Refresh, Remember, Vector
from .._encoding import format_json
from .._errors import ErrorCode, RequestError
from .._operations import write_batch
from .._plans import Plan, Request, gather_plans, send_request, send_requests
from .._results import decode_metadata

PART_TAG = "part"
LARGE_TAG = "large"

_MAX_ID_BYTES = 256
_MAX_METADATA_BYTES = 16 << 10
_CHUNK_BYTES = 64 << 10
_MAX_BATCH_LENGTH = 1000
_MAX_READ_ATTEMPT_COUNT = 100
_EPOCH = datetime.fromtimestamp(0, UTC)
_MILLISECOND = timedelta(milliseconds=1)


class Record:
    """A row of a recall, with its timestamps."""

    def __init__(self, name: str, row: list[Any]) -> None:
        record_id, self.version, self._chunk, tags, metadata, score, self._vector, *times = row
        self.created_at_ms, self.updated_at_ms, _ = times
        fields = decode_metadata(metadata.decode())
        self.name = name
        self.score: float | None = score and float(score)
        self.key: str = fields.get("key", record_id.decode())
        self.value: dict[str, Any] | None = fields.get("value")
        self.is_part = PART_TAG.encode() in tags
        self._ttl_ms: int | None = fields.get("ttl_ms")
        self._record_count: int = fields.get("record_count", 1)

    def compute_times(self) -> tuple[datetime, datetime]:
        """Return the creation time and the update time."""
        return _EPOCH + _MILLISECOND * self.created_at_ms, _EPOCH + _MILLISECOND * self.updated_at_ms

    @property
    def is_whole_item(self) -> bool:
        return self.value is not None and not self.is_part

    @property
    def vector(self) -> Sequence[float]:
        return struct.unpack(f"<{len(self._vector) // 4}f", self._vector) if self._vector else ()

    def load_item(self) -> Plan["Record | None"]:
        """Return record 0 with the whole value and this record's score, or None if the item has been deleted."""
        if self.is_whole_item:
            return self
        record = yield from get_item(self.name, self.key)
        if record is not None:
            record.score = self.score
        return record

    def list_refresh_changes(self) -> list[Refresh]:
        """Return the changes that restart the TTL of the item of this record 0, if it has one and is unchanged."""
        if self._ttl_ms is None:
            return []
        record_ids = (_create_id(self.key, index) for index in range(self._record_count))
        return [Refresh(record_id, ttl_ms=self._ttl_ms, if_version=self.version) for record_id in record_ids]

    def join_chunks(self) -> Plan[bool]:
        """Set `value` from the chunks of all records. Return False if the item has changed since this record 0."""
        requests = [_create_get(self.name, self.key, index) for index in range(1, self._record_count)]
        replies = yield from send_requests(requests, list)
        parts = [Record(self.name, row) for _, _, rows in replies for row in rows]
        if [part.version for part in parts] != [self.version] * len(requests):
            return False
        self.value = decode_metadata(b"".join(record._chunk for record in (self, *parts)).decode())
        return True


def get_item(name: str, key: str) -> Plan[Record | None]:
    """Return record 0 with the whole value."""
    for _ in range(_MAX_READ_ATTEMPT_COUNT):
        _, _, rows = yield from send_request(_create_get(name, key, 0))
        record = Record(name, rows[0]) if rows else None
        if record is None or record.value is not None or (yield from record.join_chunks()):
            return record
    raise RequestError(ErrorCode.OVERLOADED, f"the item {key!r} changed during {_MAX_READ_ATTEMPT_COUNT} reads")


def refresh_ttls(records: list[Record]) -> Plan[None]:
    """Restart the TTLs of the items, except those that a concurrent write has replaced."""
    items_by_name: dict[str, list[list[Refresh]]] = {}
    for record in records:
        if changes := record.list_refresh_changes():
            items_by_name.setdefault(record.name, []).append(changes)
    yield from gather_plans(_refresh_items(name, items) for name, items in items_by_name.items())


def _refresh_items(name: str, items: list[list[Refresh]]) -> Plan[None]:
    """Try one batch for all items. One changed item fails it, and each then gets its own."""
    changes = [change for item in items for change in item]
    if len(changes) <= _MAX_BATCH_LENGTH:
        try:
            yield from write_batch(name, changes)
            return
        except RequestError as error:
            if error.code not in (ErrorCode.VERSION_MISMATCH, ErrorCode.NOT_FOUND):
                raise
    if len(items) > 1:
        yield from gather_plans(_refresh_items(name, [item]) for item in items)


def put_item(name: str, operation: PutOp, vectors: list[Vector]) -> Plan[None]:
    """Replace or delete all records of an item in one batch, without reading how many it has.

    Record numbers have no gaps. The batch forgets some further records, and requires that the next one is absent.
    """
    records = [] if operation.value is None else _create_records(operation, vectors)
    end_index = max(1, len(records))
    while True:
        forgets = [Forget(_create_id(operation.key, index)) for index in range(len(records), end_index)]
        guard = Forget(_create_id(operation.key, end_index), if_version=0)
        try:
            yield from write_batch(name, [*records, *forgets, guard])
            return
        except RequestError as error:
            if error.code is not ErrorCode.VERSION_MISMATCH or end_index >= _MAX_BATCH_LENGTH - 1:
                raise
        end_index = min(16 * end_index, _MAX_BATCH_LENGTH - 1)


def _create_records(operation: PutOp, vectors: list[Vector]) -> list[Change]:
    key, value = operation.key, dict(operation.value or {})
    ttl_ms = None if operation.ttl is None else max(1, round(60_000 * operation.ttl))
    value_json = format_json(value)
    # The other fields and the punctuation of the metadata take less than 100 bytes.
    is_large = len(value_json) + len(format_json(key)) + 100 > _MAX_METADATA_BYTES
    contents = list(zip_longest(vectors, _split_text(value_json) if is_large else [""]))
    shared_fields = {"value": None if is_large else value, "ttl_ms": ttl_ms}
    shared_fields["record_count"] = len(contents) if len(contents) > 1 else None
    records: list[Change] = []
    for index, (vector, chunk) in enumerate(contents):
        record_id = _create_id(key, index)
        fields = {**shared_fields, "key": None if record_id == key else key}
        metadata = {name: field for name, field in fields.items() if field is not None}
        tags = [PART_TAG] * (index > 0) + [LARGE_TAG] * is_large
        records.append(Remember(record_id, chunk or "", tags=tags, vector=vector, metadata=metadata, ttl_ms=ttl_ms))
    return records


def _split_text(content: bytes) -> list[str]:
    chunks = []
    offset = 0
    while offset < len(content):
        # Only a character at the end of the range can be incomplete.
        chunks.append(content[offset : offset + _CHUNK_BYTES].decode(errors="ignore"))
        offset += len(chunks[-1].encode())
    return chunks


def _create_id(key: str, index: int) -> str:
    encoded_key = key.encode()
    if index == 0 and 0 < len(encoded_key) <= _MAX_ID_BYTES and not key.startswith("#"):
        return key
    return f"#{hashlib.sha256(encoded_key).hexdigest()}" + (f"/{index}" if index else "")


def _create_get(name: str, key: str, index: int) -> Request:
    return Request(["MEM.GET", name, _create_id(key, index), "FULL"], allows_probes=True)
