"""The public operations."""

import heapq
from collections.abc import Iterable, Iterator
from typing import Any, Self

from redis.crc import key_slot

from ._changes import Change, Forget, Metadata, Remember, Tags, Update, Vector
from ._credentials import FilePath, read_credentials
from ._encoding import Arguments, convert_scalar, encode_batch, encode_change, encode_options
from ._errors import ErrorCode, RequestError
from ._filters import Filter
from ._node import Address
from ._request_ids import generate_request_id
from ._results import Memory, Recall, WriteResult, decode_recall
from ._retries import Call
from ._routing import Cluster, Topology

_MAX_TIMEOUT_S = 300
"""Nodes keep the result of a request id for 10 minutes, so retries must end before then."""

_MAX_PAGE_SIZE = 1000


class Client:
    """A thread-safe client of a cluster or a fleet. Every operation raises `RequestError` on failure.

    Writes take a `request_id`, by default a new UUIDv7, and apply once however often they are retried.
    Recalls are linearizable; with `min_index` they instead return a state that is at least that new.
    """

    def __init__(
        self,
        *addresses: str,
        timeout_s: float = 10.0,
        token: str | None = None,
        token_file: FilePath | None = None,
        ca_file: FilePath | None = None,
        probes: bool = True,
    ) -> None:
        """Discover all nodes through the first of `addresses`, each the `HOST:PORT` of a RESP port, that answers.

        `timeout_s` bounds a request with all its retries. `ca_file` turns on TLS. The credentials default to the
        environment variables `RELAYMEM_TOKEN`, `RELAYMEM_TOKEN_FILE` and `RELAYMEM_CA_FILE`. With `probes`, the client
        confirms a linearizable recall itself, which takes one network round trip instead of two.
        """
        if not addresses:
            raise ValueError("addresses must contain at least one HOST:PORT")
        if not 0 < timeout_s <= _MAX_TIMEOUT_S:
            raise ValueError(f"timeout_s must be positive and at most {_MAX_TIMEOUT_S}, got {timeout_s}")
        self._timeout_s = timeout_s
        self._probes = probes
        seeds = [Address.parse(address) for address in addresses]
        self._topology = Topology(seeds, read_credentials(token, token_file, ca_file))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Close all connections, those of requests in progress when these end. A later request opens a new one."""
        self._topology.close()

    def remember(
        self,
        namespace: str,
        id: str,
        text: str,
        *,
        tags: Tags | None = None,
        vector: Vector | None = None,
        metadata: Metadata | None = None,
        ttl_ms: int | None = None,
        if_version: int | None = None,
        created_at_ms: int | None = None,
        updated_at_ms: int | None = None,
        expires_at_ms: int | None = None,
        request_id: str | None = None,
    ) -> WriteResult:
        """Insert or replace a whole memory. `if_version` requires that version, and 0 requires absence.

        The three times, in milliseconds since the Unix epoch, are stored as given.
        """
        change = Remember(
            id,
            text,
            tags=tags,
            vector=vector,
            metadata=metadata,
            ttl_ms=ttl_ms,
            if_version=if_version,
            created_at_ms=created_at_ms,
            updated_at_ms=updated_at_ms,
            expires_at_ms=expires_at_ms,
        )
        return self._write_change(namespace, change, request_id)

    def update(
        self,
        namespace: str,
        id: str,
        *,
        text: str | None = None,
        tags: Tags | None = None,
        vector: Vector | None = None,
        metadata: Metadata | None = None,
        ttl_ms: int | None = None,
        if_version: int | None = None,
        updated_at_ms: int | None = None,
        request_id: str | None = None,
    ) -> WriteResult:
        """Replace the fields that are not None, or fail with `NOT_FOUND`. Empty `tags` remove all tags."""
        change = Update(
            id,
            text=text,
            tags=tags,
            vector=vector,
            metadata=metadata,
            ttl_ms=ttl_ms,
            if_version=if_version,
            updated_at_ms=updated_at_ms,
        )
        return self._write_change(namespace, change, request_id)

    def forget(
        self, namespace: str, id: str, *, if_version: int | None = None, request_id: str | None = None
    ) -> WriteResult:
        """Delete a memory. The result's `count` is 0 if it was absent."""
        return self._write_change(namespace, Forget(id, if_version=if_version), request_id)

    def forget_all(self, namespace: str, *, request_id: str | None = None) -> WriteResult:
        """Delete all memories of `namespace`."""
        request_id = _resolve_request_id(request_id)
        return WriteResult(*self._execute_call(["MEM.FORGETALL", namespace, "REQID", request_id], request_id))

    def forget_matching(
        self, namespace: str, *, tags: Tags | None = None, where: Filter | None = None, request_id: str | None = None
    ) -> WriteResult:
        """Delete the memories that have all `tags` and match `where`, at one index.

        At least one of the two is required, and neither may be empty.
        """
        tag_options = encode_options(tags=tags)
        # Without an option, the command would delete all memories.
        if not tag_options and (tags is not None or where is None):
            raise RequestError(ErrorCode.INVALID_ARGUMENT, "tags or where is required, and tags must not be empty")
        request_id = _resolve_request_id(request_id)
        arguments = ["MEM.FORGETALL", namespace, "REQID", request_id, *tag_options, *encode_options(where=where)]
        return WriteResult(*self._execute_call(arguments, request_id))

    def write_batch(self, namespace: str, changes: Iterable[Change], *, request_id: str | None = None) -> WriteResult:
        """Apply up to 1,000 `changes` atomically, at one index."""
        request_id = _resolve_request_id(request_id)
        return WriteResult(*self._execute_call(encode_batch(namespace, request_id, changes), request_id))

    def get(
        self, namespace: str, id: str, *, with_all_fields: bool = False, min_index: int | None = None
    ) -> Memory | None:
        """Return a memory, or None if it is absent. `with_all_fields` adds its vector and its timestamps."""
        options = encode_options(with_all_fields=with_all_fields, min_index=min_index)
        memories = decode_recall(self._execute_recall(["MEM.GET", namespace, id, *options], min_index)).memories
        return memories[0] if memories else None

    def list_memories(
        self,
        namespace: str,
        *,
        tags: Tags | None = None,
        where: Filter | None = None,
        limit: int = 10,
        cursor: str | None = None,
        with_all_fields: bool = False,
        min_index: int | None = None,
    ) -> Recall:
        """Return one page of the memories that have all `tags` and match `where`, highest version first."""
        options = encode_options(
            tags=tags, where=where, limit=limit, cursor=cursor, with_all_fields=with_all_fields, min_index=min_index
        )
        return decode_recall(self._execute_recall(["MEM.LIST", namespace, *options], min_index))

    def search(
        self,
        namespace: str,
        vector: Vector,
        *,
        k: int = 10,
        tags: Tags | None = None,
        where: Filter | None = None,
        min_score: float | None = None,
        with_all_fields: bool = False,
        min_index: int | None = None,
    ) -> Recall:
        """Return the exact `k` best by cosine similarity among the memories that have all `tags` and match `where`."""
        options = encode_options(
            vector=vector,
            k=k,
            tags=tags,
            where=where,
            min_score=min_score,
            with_all_fields=with_all_fields,
            min_index=min_index,
        )
        return decode_recall(self._execute_recall(["MEM.SEARCH", namespace, *options], min_index))

    def count_memories(
        self, namespace: str, *, tags: Tags | None = None, where: Filter | None = None, min_index: int | None = None
    ) -> int:
        """Return the number of memories that have all `tags` and match `where`."""
        options = encode_options(tags=tags, where=where, min_index=min_index)
        _, memory_count = self._execute_recall(["MEM.COUNT", namespace, *options], min_index)
        return int(memory_count)

    def list_namespaces(self, prefix: str = "", *, page_size: int = _MAX_PAGE_SIZE) -> Iterator[str]:
        """Iterate in order over the namespaces of all clusters that start with `prefix`. Each page is one recall."""
        return iter(
            heapq.merge(*(self._fetch_namespaces(cluster, prefix, page_size) for cluster in self._topology.clusters))
        )

    def _fetch_namespaces(self, cluster: Cluster, prefix: str, page_size: int) -> Iterator[str]:
        cursor = None
        while True:
            options = encode_options(limit=page_size, cursor=cursor)
            _, cursor, names = self._execute_call(["MEM.NAMESPACES", prefix, *options], cluster=cluster)
            yield from (name.decode() for name in names)
            if cursor is None:
                return

    def _write_change(self, namespace: str, change: Change, request_id: str | None) -> WriteResult:
        request_id = _resolve_request_id(request_id)
        return WriteResult(*self._execute_call(encode_change(namespace, request_id, change), request_id))

    def _execute_recall(self, arguments: Arguments, min_index: int | None) -> Any:
        return self._execute_call(arguments, uses_probes=self._probes and min_index is None)

    def _execute_call(
        self,
        arguments: Arguments,
        request_id: str | None = None,
        cluster: Cluster | None = None,
        *,
        uses_probes: bool = False,
    ) -> Any:
        """Send `arguments` to `cluster`, by default the owner of the namespace in `arguments[1]`."""
        arguments = [convert_scalar(argument) for argument in arguments]
        slot = key_slot(str(arguments[1]).encode(errors="replace"))
        cluster = cluster or self._topology.get_cluster(slot)
        call = Call(arguments, request_id, slot, cluster, self._topology, uses_probes)
        return call.execute_attempts(self._timeout_s)


def _resolve_request_id(request_id: str | None) -> str:
    return generate_request_id() if request_id is None else request_id
