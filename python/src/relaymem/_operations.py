"""The public operations as plans. `Client` and `AsyncClient` expose each as a method."""

from collections.abc import Iterable
from typing import Literal

from ._changes import Change, Forget, Metadata, Refresh, Tags, Update, Vector
from ._encoding import Arguments, encode_batch, encode_change, encode_options
from ._errors import ErrorCode, RequestError
from ._filters import Filter
from ._plans import Plan, Request, send_request, send_requests
from ._request_ids import generate_request_id
from ._results import Memory, Recall, WriteResult, decode_recall


def remember(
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
) -> Plan[WriteResult]:
    """Insert or replace a whole memory. `if_version` requires that version, and 0 requires absence.

    The three times, in milliseconds since the Unix epoch, are stored as given.
    """
    request_id = _resolve_request_id(request_id)
    # Unlike a `Remember`, this copies no collection.
    options = encode_options(
        text=text,
        tags=tags,
        vector=vector,
        metadata=metadata,
        ttl_ms=ttl_ms,
        if_version=if_version,
        created_at_ms=created_at_ms,
        updated_at_ms=updated_at_ms,
        expires_at_ms=expires_at_ms,
    )
    return _send_write(Request(["MEM.REMEMBER", namespace, id, "REQID", request_id, *options], request_id))


def update(
    namespace: str,
    id: str,
    *,
    text: str | None = None,
    tags: Tags | None = None,
    vector: Vector | None = None,
    metadata: Metadata | None = None,
    metadata_patch: Metadata | None = None,
    ttl_ms: int | None = None,
    if_version: int | None = None,
    updated_at_ms: int | None = None,
    request_id: str | None = None,
) -> Plan[WriteResult]:
    """Replace the fields that are not None, or fail with `NOT_FOUND`. Empty `tags` remove all tags.

    `metadata_patch` is merged into the stored metadata, and its None values remove keys.
    """
    change = Update(
        id,
        text=text,
        tags=tags,
        vector=vector,
        metadata=metadata,
        metadata_patch=metadata_patch,
        ttl_ms=ttl_ms,
        if_version=if_version,
        updated_at_ms=updated_at_ms,
    )
    return _write_change(namespace, change, request_id)


def refresh(
    namespace: str, id: str, *, ttl_ms: int, if_version: int | None = None, request_id: str | None = None
) -> Plan[WriteResult]:
    """Set the TTL and keep the version and `updated_at_ms`, or fail with `NOT_FOUND`."""
    return _write_change(namespace, Refresh(id, ttl_ms=ttl_ms, if_version=if_version), request_id)


def forget(
    namespace: str, id: str, *, if_version: int | None = None, request_id: str | None = None
) -> Plan[WriteResult]:
    """Delete a memory. The result's `count` is 0 if it was absent."""
    return _write_change(namespace, Forget(id, if_version=if_version), request_id)


def forget_all(namespace: str, *, request_id: str | None = None) -> Plan[WriteResult]:
    """Delete all memories of `namespace`."""
    request_id = _resolve_request_id(request_id)
    return _send_write(Request(["MEM.FORGETALL", namespace, "REQID", request_id], request_id))


def forget_matching(
    namespace: str, *, tags: Tags | None = None, where: Filter | None = None, request_id: str | None = None
) -> Plan[WriteResult]:
    """Delete the memories that have all `tags` and match `where`, at one index.

    At least one of the two is required, and neither may be empty.
    """
    tag_options = encode_options(tags=tags)
    # Without an option, the command would delete all memories.
    if not tag_options and (tags is not None or where is None):
        raise RequestError(ErrorCode.INVALID_ARGUMENT, "tags or where is required, and tags must not be empty")
    request_id = _resolve_request_id(request_id)
    arguments = ["MEM.FORGETALL", namespace, "REQID", request_id, *tag_options, *encode_options(where=where)]
    return _send_write(Request(arguments, request_id))


def write_batch(namespace: str, changes: Iterable[Change], *, request_id: str | None = None) -> Plan[WriteResult]:
    """Apply up to 1,000 `changes` atomically, at one index."""
    request_id = _resolve_request_id(request_id)
    return _send_write(Request(encode_batch(namespace, request_id, changes), request_id))


def get(namespace: str, id: str, *, with_all_fields: bool = False, min_index: int | None = None) -> Plan[Memory | None]:
    """Return a memory, or None if it is absent. `with_all_fields` adds its vector and its timestamps."""
    options = encode_options(with_all_fields=with_all_fields, min_index=min_index)
    request = Request(["MEM.GET", namespace, id, *options], allows_probes=min_index is None)
    memories = (yield from _send_recall(request)).memories
    return memories[0] if memories else None


def list_memories(
    namespace: str,
    *,
    tags: Tags | None = None,
    where: Filter | None = None,
    limit: int = 10,
    cursor: str | None = None,
    order: Literal["version", "updated_at_ms"] | None = None,
    with_all_fields: bool = False,
    min_index: int | None = None,
) -> Plan[Recall]:
    """Return one page of the memories that have all `tags` and match `where`, highest `order` first.

    The default order is by version. The order by time has only one page.
    """
    options = encode_options(
        tags=tags,
        where=where,
        limit=limit,
        cursor=cursor,
        order=order,
        with_all_fields=with_all_fields,
        min_index=min_index,
    )
    return _send_recall(Request(["MEM.LIST", namespace, *options], allows_probes=min_index is None))


def search(
    namespace: str,
    vector: Vector | None = None,
    *,
    query: str | None = None,
    exact: bool = True,
    k: int = 10,
    tags: Tags | None = None,
    where: Filter | None = None,
    min_score: float | None = None,
    with_all_fields: bool = False,
    min_index: int | None = None,
) -> Plan[Recall]:
    """Return the exact `k` best of the memories that have all `tags` and match `where`.

    They are ranked by cosine similarity to `vector`, by the keywords of `query`, or by the fusion of both.
    With `exact=False`, a search by vector is faster in a large namespace, and may miss some of the nearest.
    """
    if isinstance(vector, str):
        raise RequestError(ErrorCode.INVALID_ARGUMENT, "vector cannot be encoded: expected a list, got str; use query=")
    options = encode_options(
        vector=vector,
        query=query,
        exact=exact,
        k=k,
        tags=tags,
        where=where,
        min_score=min_score,
        with_all_fields=with_all_fields,
        min_index=min_index,
    )
    return _send_recall(Request(["MEM.SEARCH", namespace, *options], allows_probes=min_index is None))


def count_memories(
    namespace: str, *, tags: Tags | None = None, where: Filter | None = None, min_index: int | None = None
) -> Plan[int]:
    """Return the number of memories that have all `tags` and match `where`."""
    options = encode_options(tags=tags, where=where, min_index=min_index)
    request = Request(["MEM.COUNT", namespace, *options], allows_probes=min_index is None)
    _, memory_count = yield from send_request(request)
    return int(memory_count)


def search_many(
    searches: Iterable[tuple[str, Vector | str]],
    *,
    exact: bool = True,
    k: int = 10,
    tags: Tags | None = None,
    where: Filter | None = None,
    min_score: float | None = None,
    with_all_fields: bool = False,
) -> Plan[list[Recall]]:
    """Pipeline a `search` for each pair of a namespace and a vector or a query, and return the results in order."""
    options = encode_options(
        exact=exact, k=k, tags=tags, where=where, min_score=min_score, with_all_fields=with_all_fields
    )
    requests = (Request(["MEM.SEARCH", namespace, *_encode_target(target), *options]) for namespace, target in searches)
    return send_requests(requests, decode_recall)


def _encode_target(target: Vector | str) -> Arguments:
    return encode_options(query=target) if isinstance(target, str) else encode_options(vector=target)


def _write_change(namespace: str, change: Change, request_id: str | None) -> Plan[WriteResult]:
    request_id = _resolve_request_id(request_id)
    return _send_write(Request(encode_change(namespace, request_id, change), request_id))


def _send_write(request: Request) -> Plan[WriteResult]:
    # This inlines `send_request`, to allocate one generator less for each write.
    [reply] = yield [request]
    if isinstance(reply, RequestError):
        raise reply
    return WriteResult(*reply)


def _send_recall(request: Request) -> Plan[Recall]:
    return decode_recall((yield from send_request(request)))


def _resolve_request_id(request_id: str | None) -> str:
    return generate_request_id() if request_id is None else request_id
